# Bug 1401: The end of a full queue waits over a minute

**Fixed.** [The review of the milder checks](../reviews/milder-checks.md) found it on real processes, by judging a record of the case `crossings` as before 653750e7.

**How it showed.** Counted from their posts, 34 of 4,199 blocks waited 60 to 63.4 s with a quorum. That was one run on crowded cores. The run that led to 653750e7 had 68 s.

**The cause.** A gateway took 78 blocks of a chain that reserves one a second, and 64 of one that reserves one in 6 s.

**The fix** is `gateway/src/rate.rs`. A post gets 429 if the blocks before it need over 30 s of the chain's reserved rate, beyond what is left of its burst. Blocks are weighed by the relay chain's own function.

| option | |
|---|---|
| Queue only the window | That is 16 blocks at least, which are 96 s at the default rate. |
| Queue the burst and 30 s | A steady producer has spent its burst, and then waits two minutes. |
| **Count the inclusions, to know what is left of the burst** | Chosen. |

A chain with an interval of 30 s or more keeps the queue of 64, since even its next block has no sure minute.

**The tests.** `it_takes_no_more_blocks_than_the_chains_rate_allows_in_half_a_minute` failed before. The case `crossings` counts each block's minute from its first post again.

**The cost.** A producer meets 429 sooner: by default after 21 blocks at once, or 5 once its burst is spent. A gateway that starts with an empty queue takes the burst for whole, so it can take too many once.
