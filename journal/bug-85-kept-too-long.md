# Bug 85: data outlives its retention after an outage or a new disk

**Open.** It is a cost of the fix of [bug 1](bug-01-clocks-ahead-at-a-start.md), which lost data and so was worse.

**How it shows.** Promise P41 says that once its retention is over, a bundle gets 410 and its space is freed. No data is lost, and every bundle that is served is the right one, but the promise breaks in five ways.

- Time switched off ages nothing. After 52 hours with everything off, a bundle gets 200, and will for another day.
- A restored chunk gets a whole life, so it stays for up to 25 hours after the others.
- A new disk takes every ruling for new. So a bundle lives for as long as all disks go on being replaced: with a retention of 24 s, one was served after 327 s.
- While the last holder of a block that was only saved has yet to prune, and a third are silent, the answer is "try again". It used to be "expired" or "unknown".
- A pruned chunk stayed in the 6 MB cache of `availability/serving.rs` until newer ones pushed it out. So an idle network could still rebuild a block that has no final ruling. **Fixed:** a cached chunk is served only while it is on the disk or being written.
  `a_pruned_chunk_is_not_served_from_the_cache` fails without that. Whole bundles stay in their own cache, but only checkers of pending blocks ask for those.

**Who found it.** A tester of the promises, and a second reader who saw that the tests which had demanded these things had been rewritten to demand less.

**The cause.** Ages go by each disk's running time, and by nothing else.

**Why an outage cannot be told from clocks that are ahead.** Take two runs that are the same until all validators stop. In the first they start two days later, with right clocks. In the second they start
a minute later, with clocks that are two days ahead. The monotonic clock does not outlive a restart of the machine, and relay time follows the wall clocks. So every validator has the same disk, reads the same
clocks and gets the same messages in both runs, and must do the same. P41 demands that it deletes in the first, and P2 and P63 that it does not in the second. Only a source of time that is trusted more than
the wall clocks can separate them. The argument holds when most validators were off. It does not cover a single holder that was off, or new disks.

**Why a restored chunk of a block that was only saved cannot always go with the others.** Take 3f + 1 validators: one that restores, and three groups of f, called A, B and C. All hold a block that was saved at hour 0.

- In the first run A lie. The block is saved again at hour 12, by A, B and the one, and C miss that. B are then cut off. At hour 13 the one gets a new disk and restores its chunk, while A act as if they knew only the first saving.
  At hour 26 C have pruned and A withhold theirs. The f chunks of B are one too few, so P2 and P60 demand that the restored chunk stays.
- In the second run B are the liars, and are silent. There was no second saving, so P41 demands that the chunk is gone at hour 26.

The new disk gets the same messages in both, whatever the protocol lets it ask. It must keep the chunk, and for a whole life, since the second saving may have been just before the loss. The same holds for an orphan.
Only putting every saving on the relay chain would change that. The three tests of this have no silent validators, so a rule that shortens the life when *all* peers vouch for it could pass them. It would not keep the promise.

**Why final blocks on new disks need a new message.** Replace all disks after 20 hours in one run, and after a minute in which all clocks jumped by 20 hours in another. Only the old disks' monotonic clocks tell the two apart.
Nothing that they send gives an age, except "this proof has had its life", which takes 48 hours on one disk. So with today's messages a new disk must do the same in both, and P63 forbids counting the 20 hours.

## A trial: ages that peers vouch for

[The patch](../experiments/vouched-ages/README.md) adds two messages. After each start a validator asks every peer, for each half hour of age, for a height that has been final at least so long. It believes what a third and one reach,
and passes that on with the time that has gone by. One of those is honest, and an honest age is a lower bound. It uses this only to say that a bundle is over, so it shortens no deadline on the disk and cannot bring back [bug 4](bug-04-repair-shortens-a-life.md).

With it, `replacing_the_disks_again_and_again_keeps_no_bundle_alive` passes, and the rest of `sim/retention` is as before. In a new test a liar calls every height old, while the clocks are two days ahead and disks are replaced twice.
The bundle is served ten minutes before its day is over, and refused three hours after.

It is not applied, since it changes the protocol and nobody has tried to break it. No other tests were run with it. What it hears is not saved, each replacement of all disks can lose up to an hour of age, and a restored chunk still takes its space for a whole life.

**Left to try.**

- Review that patch, and apply it.
- Prune by vouched ages too. That would help the single holder that was off, and free a final block's restored chunk on time. It deletes on the word of peers, so it needs more care.
- Let the operator vouch for the length of an outage, or take it from a signed time service.

**The tests** are in `sim/tests/retention/kept_too_long.rs`. They keep the old demands, and are expected to fail. So is the case `expiry_after_an_outage` of `testing/promises/cases.py`, on real processes.
