# Bug 2001: A raise of the bundles forgot a mean that the registrar chose

**Fixed in part.** The test of the core at a33eabe7 found it, and the fix of [bug 1890](bug-1890-a-kept-mean.md) caused it. An owner cut its bundles below the chosen mean of 100,000 bytes.
The registrar's next raise then reserved 40 times that mean, or was rejected for capacity.

**The cause.** `chain limits` took every mean above the limit for one that it had kept for a distant cut. The relay chain does not record who stated a mean.

**The fix.** Until a cut has begun, the chain's schedule has the earlier limit. A mean below that limit's default was chosen, and stays. This costs nothing.

**What is left.** Once the cut has begun, a chosen mean and a kept one give the same description of the chain.

| also weighed | why not |
|---|---|
| Undo the fix of 1890 | That bug is worse: blocks wait for minutes. This one reserves too much, which the command prints, or gets a clear rejection. |
| Refuse a distant cut that names no mean | It breaks a documented command, and whoever then names the old mean meets 1890. |
| Record the choice on the relay chain | It changes the signed orders and the inherited records, and so needs a new version of the genesis. |

**The tests** are `a_chosen_mean_outlasts_a_cut_that_has_not_begun`, and `a_chosen_mean_outlasts_a_cut_that_has_begun`, which is expected to fail.
