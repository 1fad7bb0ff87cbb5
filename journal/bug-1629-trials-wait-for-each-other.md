# Bug 1629: A chain's trial waits for another chain's

**Open.** A review of the promises found it by reading. No fix has been tried.

**The cause.** A validator begins one trial at a time, which bounds their memory (`full_lanes` in `validator/src/approval/checking.rs`). Chains take turns block by block, but one run can take a quarter of an hour.
So a chain whose block has lapsed stands still for that long for each other chain on trial, however short its own run is. Chains without a lapsed block do not wait.

**The likely fix** is to begin one trial for each chain, as far as memory allows. The scheduler already gave a short run its time beside an endless one when we queued both.

**The test** `a_trial_does_not_wait_for_another_chains` is expected to fail.
