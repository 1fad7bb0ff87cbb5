# Bug 1858: Heavy blocks of a slow chain waited over a minute

**Fixed.** The test of the gateway's fixes at 620eebe3 found it. At 25 s and eight times the mean, they waited up to 62 s.

**The cause.** The relay chain lets a heavy block overdraw the burst, and the gateway forgot that debt.

**The fix.** It keeps the debt of a block whose header it has, so such a chain gets 429 sooner.

After a restart or a failover it lacks that header, and to guess a debt would keep posts out after every start. So if the heaviest possible block would leave a post no room, the gateway fetches the newest included header.
It charges that block's debt, less the time for which it has been final. If no validator gives it within 2 s, the post is taken.

**The tests** are the cases `heavy_blocks_of_a_slow_chain` and `debt_before_a_start`. In the second, a restarted gateway and a standby both took a block before the fix.

**The cost.** Such a post takes a round trip more. A start still takes the burst for spent, so just after a heavy block it can give 429 for that block's debt although the relay chain has room.
