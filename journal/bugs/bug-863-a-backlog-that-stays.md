# Bug 863: In `cascade-heavy`, the backlog of a slow spell stays

**Fixed in part.** In the small copy the queue now shrinks, but recovery misses the 30 s. No answer was wrong, and checks did not cascade: a block had 108, and at most 162.

**How it shows.** The drill was played once on 1cc2ade6, on 22 threads of a busy machine, where its file asks for 32. The longest wait was 110 s, and recovery took 85 s against 30. Accepted blocks took at most 46 s.
[An earlier round](../measurements/earlier-figures.md#on-one-machine) had 35 s on 32 idle cores.

**What the record shows.** Relay blocks came on time. The waits were refusals, 27,806 of about 32,000 by [the cut of credits](../decisions/capacity/argument-capacity.md#overload). In the two chains that we followed,
the slow spell left a queue of 50 s. After it, backers took one block in each interval, so that queue never shrank.

**Not known** is whether the workers had more to give. The drill slows a check by a multiple of its CPU time, which grows on a busy machine. We did not play the first release on the same cores, so this may be a regression.
One run of 754a8bc6 on 22 threads, ten minutes later, recovered in 32 s. That points to the rules for overloaded large networks, which came after it.

**The test.** CI does not play the drill. `the_backlog_of_a_slow_spell_is_cleared_although_a_third_withhold_their_checks`, in `sim/shortages`, is a copy with 13 validators, and is expected to fail.
In the simulator, the end of one slow spell also ends any other on that machine. That is probably why the earlier copy `standing-queue` did not show the bug.

## The cause, and a fix

A run takes 2.75 s in the copy, so an approval takes 6 s even with no queue. The pace took that for overload, and cut each credit to under two blocks, which it rounded down to one. One block at a time just matches a chain's rate.
The pace now [takes the run off its delay](../decisions/capacity/runs-thrown-away.md), and that page has every try's gain and cost. Workers also run surplus checks, and some blocks twice. Its patch for those did not land.

The longest wait fell from 51 to 45 s, and that of the last blocks from 31 to 24 s. `the_queue_from_a_slow_spell_shrinks_while_the_load_lasts` tests it.

**What is left.** Recovery fell from 40 to 34 s, so the first test is still expected to fail. Three of some twenty variants kept the 30 s, but their nearest neighbours did not, so we take that for chance.
Chains that have caught up go on using the workers, since no backer knows when a block was due. The drill then [recovered in 32.6 s](../measurements/the-pace-among-600.md).
