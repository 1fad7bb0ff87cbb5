# Bug 1858: Heavy blocks of a slow chain waited over a minute

**Fixed in part.** The test of the gateway's fixes at 620eebe3 found it. At 25 s and eight times the mean, they waited up to 62 s.

**The cause.** The relay chain lets a heavy block overdraw the burst, and the gateway forgot that debt.

**The fix.** It keeps the debt of a block whose header it has, so such a chain gets 429 sooner. To guess one would keep posts out after every start. So the first block after a restart can still wait for that debt.

**The test** is the case `heavy_blocks_of_a_slow_chain`.
