---
summary: "The first cure for thin links let four liars delay each large block of a queue again."
---

# Bug 902: The waits of large queued blocks added up again

**Fixed.** It was found by reading, and no release had it.

**The cause.** A queue that has lost 12 s asks its whole group for each block ([bug 39](bug-39-waits-for-backers.md)). The first fix of bug 851 put that off until a large block's first two copies had had time to leave, which was up to 12 s.
Two liars could refuse each block's early try, so that this time began only with its turn. Two more then saved it after 3.9 s, and the whole group was never asked.

| 16 queued blocks of 1 MiB, in the producer's state machine | the last is saved after |
|---|---|
| with that wait | 62.4 s |
| without | 32.9 s |

**The fix.** The wait is gone. Capping it once a queue had lost 48 s would have bounded the harm, but not below the promised 60 s.

**Why no test saw it.** The tests of bug 39 all had tiny bundles, for which the wait was zero.

**The test** is `liars_who_refuse_the_first_tries_cost_a_queue_of_large_blocks_no_more_than_one_of_small`.
