# Bug 1629: A chain's trial waited for another chain's

**Fixed in part.** A review of the promises found it by reading.

**The cause.** A validator began one trial at a time, which bounds their memory. Chains took turns block by block, but one run can take a quarter of an hour.
So a chain whose block had lapsed stood still for that long for each other chain on trial, however short its own run was.

**The fix.** A trial that has run for 20 s is long, and makes way for the next. One long trial runs beside one that may be short. A second long one is stopped, and begins again in its turn.
To begin one for each chain, as far as memory allows, would have let three hostile chains fill that memory.

**The cost.** A stopped trial loses 20 s of work.

**What is left.** Long trials still wait for each other, and a second run waits if the first has a largest block in many parts, which takes the lane's memory.

**The tests** are `a_trial_does_not_wait_for_other_chains_long_ones`, and `a_long_trial_does_not_wait_for_another_chains`, which is expected to fail.
