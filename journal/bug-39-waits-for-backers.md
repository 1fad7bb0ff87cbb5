# Bug 39: a chain's waits for its backers added up

**Fixed in part.** Idle backers now delay a queue once. Five liars who save each block just in time still delay each block.

**How it showed.** Three liars were the first of a chain's group. They took 16 blocks, sent heartbeats and did nothing. The last block waited 72 s, where one alone took 5.5 s.

**Cause.** While a block's parent had no certificate, its clock for bringing in other backers was reset at every step. So each block waited a whole step of 4 s after its parent was saved.

**Fix.** That time now counts. A block that is overdue when its parent is saved asks two more backers at once, and first those who were not given up on for the parent. The wait is 15.6 s.

**Still open.** The two who are asked then may lie too, and save each block just before it is overdue again. So up to 4 s a block still add up. The cure would be that a block makes up *all* the steps that it missed, whatever its backers said meanwhile.
That uploads each queued block to as many as ten backers whenever a parent is slow, which is worst on a thin or overloaded link, where parents are slow. It was not built.

**Tests.** `sim/tests/idle_backers.rs` is the first case. `client/tests/deliveries/queues.rs` has the real client among eight idle backers of ten, and the open part as a test that is expected to fail.

**Cost.** Behind a slow parent, a block sends two more copies up to 4 s sooner. `sim/congestion` and `sim/overload` pass. The scenario `thin-links` was not played with this change.

## The second reading

With five liars the simulator's test gave 53 s (74 s on an earlier commit), and with eight 114 s. A trace confirmed the cause. Once the honest backers have saved a block, each idle liar adds its own backing to their certificate
and hands that back. The producer forgives the backers of a certificate, so the next block asks the liars before the honest again, and loses 4 s for each pair.

The simulator's producer forgives for every certificate, and sorts its group only now and then. The real client forgives only for the first, and sorts at each step. With both
copied into the simulator as a trial, five liars cost 17.5 s and eight 27 s. But two liars who answer before the honest are forgiven by the real client too, so the trial was not kept: it would hide that road.
With that sorting, forgiving nobody also gave 17.5 s with five. That was not kept either, since an overloaded link makes honest backers overdue, and `thin-links` was not played with it.
`nor_do_they_among_eight_liars_who_share_in_each_certificate` shows the open bug, with 114 to 116 s on five seeds.

The scripted validators of `deliveries/queues.rs` now answer for their status, which a report of "saved" needs (bug 15).
