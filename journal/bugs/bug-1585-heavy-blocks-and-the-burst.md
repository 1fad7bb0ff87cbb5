# Bug 1585: Blocks above their chain's mean still waited over a minute

**Fixed.** The test of the gateway's fixes at 16a10202 found it. The gateway charged each inclusion one interval, so a spent burst looked whole.

It now charges the block's weight. One whose header it lacks, such as another producer's, counts as the heaviest that the chain may have.
A start with an empty queue took the burst for whole. It now counts the chain's last blocks as just included.

**The tests** are the case `heavy_blocks_in_a_minute` and `a_burst_that_is_spent_makes_no_room`. Neither has been run without the fix.

**The cost.** For the length of one burst after a start or a failover, a gateway queues only 30 s of blocks beyond those that are included.
