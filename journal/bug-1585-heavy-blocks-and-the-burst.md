# Bug 1585: Blocks above their chain's mean still waited over a minute

**Fixed in part.** The test of the gateway's fixes at 16a10202 found it. The gateway charged each inclusion one interval, so a spent burst looked whole.

It now charges the block's weight, or that of the next in the queue. A block that it sees neither way, such as another producer's, still counts as a mean one. Its test is `heavy_blocks_in_a_minute` in `testing/promises/failover_cases.py`. It has not been run without the fix.
