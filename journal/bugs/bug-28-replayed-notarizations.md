# Bug 28: replayed notarizations restarted the engine for as long as they came

**Fixed.**

## How it showed

Liars who were needed for a quorum let 400 views be notarized and none finalized. When the honest
quorum was back they abstained, and sent the old notarizations round and round to one honest validator.
Nothing was final for the 120 s that the test waits, and engines were started about 550 times.

## Cause

The record keeps 16 notarized views, and Simplex was started anew once the record had forgotten 256.
Nothing remembered that a view had been forgotten. So an old notarization was checked, recorded,
forgotten and counted again. Each start drops the collected votes and begins the view's deadline again.
The certificates are genuine, so the ban on forgers never applied.

## The fix

Both are in `engine/bridge.rs`.

- A peer's notarization or nullification is dropped unchecked if the record holds it, or has forgotten its view.
  The engine can still ask for one that a proposal needs.
- A renewal is due after 256 certificates that were each newer than all before. So only a quorum's
  progress brings one on, whatever old certificates come, and by whichever road.

## Tests

- `replayed_notarizations_cost_no_check_and_no_restart_of_the_engine`, in simulated time. Without the fix
  it counts 202 pairings.
- `.ci/run old_certificates` is the first case, on real threads.
  With `PATIENCE_MS=400` the stall is now 8.5 s, the returning validator's catching up included.

`forget_old_views` now returns the oldest view kept and not a count, so its unit test asserts that view and the number kept.

## Cost

None that we know of.

## The second reading

It held, by reading. Every newer finalization sets the count to zero, so a healthy run renews nothing, and old certificates never raise it. The changed unit test is as strict as before.

**Who found it.** The review of commit 5a09828.
