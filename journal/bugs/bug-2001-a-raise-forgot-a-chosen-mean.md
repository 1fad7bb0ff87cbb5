# Bug 2001: A raise of the bundles forgot a mean that the registrar chose

**Fixed.** The test of the core at a33eabe7 found it, and the fix of [bug 1890](bug-1890-a-kept-mean.md) caused it. An owner cut its bundles below the chosen mean of 100,000 bytes.
The registrar's next raise then reserved 40 times that mean, or was rejected for capacity.

**The cause.** `chain limits` took every mean above the limit for one that it had kept for a distant cut. The relay chain does not record who stated a mean.

**[A try](../../experiments/doubts-and-outages/means-by-the-schedule.patch) that was undone.** Until a cut has begun, the chain's schedule has the earlier limit, and a mean below that limit's default counted as chosen.
The finder's script held, but after two cuts 1890 was back ([bug 2091](bug-2091-a-kept-mean-after-two-cuts.md)). No such guess can be whole: once the cut has begun, a chosen mean and a kept one give the same description of the chain.

| also weighed | why not |
|---|---|
| Undo the fix of 1890 | That bug is worse: blocks wait for minutes. This one reserves too much, which the command prints, or gets a clear rejection. |
| Refuse a distant cut that names no mean | It breaks a documented command, and whoever then names the old mean meets 1890. |
| Record the choice on the relay chain | It changes the signed orders and the inherited records, and so needs a new version of the genesis. |

**The test** is `a_chosen_mean_outlasts_a_cut_below_it`, which is expected to fail.

## In version 4

With [plain terms](../decisions/rules/terms-and-next.md), an order lists only its changes, and the command derives nothing. The test is `no_cut_or_raise_states_a_mean_or_forgets_one`.
