# Bug 2141: one disturbed benchmark scaled down a second of runs

**Fixed.** A run of CI before 579e330d gave the lead: `chain check` said 32 ms for a block that usually counted 80.

**The cause** is inferred, since so low a figure did not come again. The sandbox divides a run's time by one benchmark of 1 ms, and believed any rise at once. A command has only the first, cold one.
It errs in the block's favour, but a producer who declares that time is then refused.

**The fix.** A sample that is a quarter above the last factor, or at first above 1, is replaced by the median of three.

In 300 new processes on a machine with a load average of 200, the slowness came out so:

| estimate | median | highest | why, or why not |
|---|---|---|---|
| The first sample | 1.16 | 1.76 | As it was. Later single samples reached 1.96. |
| The least of three | 1.02 | 1.58 | Below the median of nine, 1.05, so it errs against the block. |
| The median of three | 1.09 | 1.63 | Chosen. |

In 60 runs each, `chain check` said 153 to 289 ms before, and 167 to 289 ms afterwards. So most of the spread is the machine's own, and a disturbance that outlasts two samples still counts.

**The test** is `one_disturbed_sample_does_not_make_the_machine_slow`. It feeds samples to a new function, so it was not seen to fail.
`a_block_that_overruns_its_time_is_turned_away` has its first workload again. At three times these figures it would have passed its own bound of 800 ms now and then.

**The cost.** Two more samples at a start and at a leap.
