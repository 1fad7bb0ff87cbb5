# Bug 221: With a short retention, a busy network fell ever further behind

**Fixed.** With a retention of 30 s, four validators on three cores carried 10 to 13 tiny blocks a second, and fell over 80 s behind. With a day's they carried 200.

**The cause.** Pruning was the first suspect, but the simulator shows the lag after 5 s, before anything has expired. A chunk is written with a 24th of the retention to spare. If its block is ruled or still pending after that, its deadline must move.
The follower moved each by itself, with syncs of the record, the mark and the bounds, while the next relay block's proofs waited. Once it lagged by the 1.25 s, every block needed that, so it never recovered.
With a day's retention the same happens only after an hour's stall. But every pruning also held up the follower, once a minute in any network, for as long as it took to copy and remove segments.

**The fix.** The deadlines of one relay block, or of one pruning, move together and share their syncs. Pruning runs beside the follower, and skips milestones if it is slow. The two were not measured apart.

**The test.** `a_busy_network_with_a_short_retention_does_not_fall_behind` carries 40 blocks a second with syncs of 10 ms. Before, it was 3.6 s behind after 5 s. Now it stays under 3 s while it prunes.
