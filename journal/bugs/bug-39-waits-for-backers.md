# Bug 39: a chain's waits for its backers added up

**Fixed in part.** Liars now delay a queue by a few steps, and not each of its blocks, unless even the honest backers need over 4 s for two large ones in a row.

**How it showed.** Three liars were the first of a chain's group. They took 16 blocks, sent heartbeats and did nothing. The last block waited 72 s, where one alone took 5.5 s.

**Cause.** While a block's parent had no certificate, its clock for bringing in other backers was reset at every step. So each block waited a whole step of 4 s after its parent was saved.

**Fix.** That time now counts. A block that is overdue when its parent is saved asks two more backers at once, and first those who were not given up on for the parent. The wait is 15.6 s.

**The second fix.** The two who are asked then may lie too, and save each block just before it is overdue again. A producer cannot tell that from a thin link. No record of who was quick helps, since liars
can be quick whenever the honest are asked. Asking the whole group cures it, but makes a thin link worse. So the producer tries it (`client/src/deliver/backlog.rs`).

A queued block's *turn* lasts from its parent's certificate to its own, and each block passes the sum of the turns on to its child. Once that is 12 s, a block that is 16 s old asks all ten at once.
If such blocks then take over 4 s, more copies do not help, and the queue goes the usual way (see the third fix). Eight liars now cost 48 to 51 s on five seeds, where they cost 114 s, and five cost 21.5 s.
Most of the 48 s is the 1.5 s a block after which the honest backers send the chunks that the liars owe.

**Tests.** `sim/tests/idle_backers.rs` has three and eight liars. `client/tests/deliveries/queues.rs` has the real client among idle backers, and among those who are just in time.
`producer/src/deliver/tests.rs` plays seven paces of liars, and a congested queue.

**Cost.** Behind a slow parent, a block sends two more copies up to 4 s sooner. A congested queue sends up to ten copies of a block or two. `sim/congestion` and `sim/overload` pass.
The late scenarios were played in the simulator, without the second fix and with it, and the differences are noise. They were not played on real processes.

| scenario | seed | longest wait, s | from acceptance, s | blocks that asked all |
|---|---|---|---|---|
| `thin-links` | 21 | 100.5, 94.4 | 46.3, 45.5 | 16 of 572 |
| | 1 | 95.6, 90.5 | 38.8, 39.9 | 16 |
| | 2 | 92.0, 83.1 | 39.8, 39.4 | 16 |
| too little CPU | 5 | 138.0, 138.5 | 118.9, 120.4 | 66 of 600 |

**The third fix.** One slow block, as in an outage, left the rest of its queue to the liars for good. But an outage of any length falls within one turn, and congestion slows every turn. So a queue now
takes itself for congested only after two slow tries in a row, and tries again once its turns have taken another 48 s. A try in the middle of a turn counts up to 2 s of its head start, so that it seldom passes for quick.
`one_slow_block_does_not_leave_the_rest_of_its_queue_to_liars`, `outages_cost_a_queue_among_liars_only_their_own_length_wherever_they_fall` and `a_queue_that_took_itself_for_congested_tries_again` failed before.
It costs a congested queue ten copies of at most one more block at first, and of one block in every 48 s. The table above was not measured again, but `sim/late_scenarios` keeps its limits.

**The fourth fix.** Ten copies of up to 300 kB take a thin link 2 s, and backers that lack CPU say that they are busy. So a slow try of such a block no longer counts as congestion, unless seven backers were busy.
`no_run_of_slow_blocks_leaves_a_queue_of_small_ones_to_liars` tests it. It costs a slow queue of small blocks up to ten runs of each.

**What is left.** If even the honest backers need over 4 s for two larger blocks in a row, liars can delay the next ones by 48 s in all.
`two_slow_blocks_in_a_row_do_not_leave_the_next_to_liars`, in `producer/src/deliver/tests.rs`, shows that and is expected to fail.
Until it asks everybody again, the producer sees the same in that case as in a congested network, as the liars can copy its pace. So a rule that spares a congested queue after some number of slow tries
leaves a queue to liars after as many slow blocks. A shorter pause only trades one harm for the other.

## The second reading, before the second fix

With five liars the simulator's test gave 53 s (74 s on an earlier commit), and with eight 114 s. A trace confirmed the cause. Once the honest backers have saved a block, each idle liar adds its own backing to their certificate
and hands that back. The producer forgives the backers of a certificate, so the next block asks the liars before the honest again, and loses 4 s for each pair.

The simulator's producer forgives for every certificate, and sorts its group only now and then. The real client forgives only for the first, and sorts at each step. With both
copied into the simulator as a trial, five liars cost 17.5 s and eight 27 s. But two liars who answer before the honest are forgiven by the real client too, so the trial was not kept: it would hide that road.
With that sorting, forgiving nobody also gave 17.5 s with five. That was not kept either, since an overloaded link makes honest backers overdue, and `thin-links` was not played with it.
`nor_do_they_among_eight_liars_who_share_in_each_certificate` showed that, with 114 to 116 s on five seeds.

The scripted validators of `deliveries/queues.rs` now answer for their status, which a report of "saved" needs (bug 15).

**Who found it.** The review of commit 5a09828.

## The expected failure, read again

It allows 3.4 s of slack, so the block after two slow tries must ask the whole group. `a_congested_queue_tries_the_whole_group_at_most_twice…` forbids that third try.
In both, asking everybody has just made two turns longer than those before. Only a threshold between their 5 s and 7 s would pass both, and liars can copy any pace. So no further rule was built.
