# Bug 1857: A chain that was registered after a change waits for the old validators

**Fixed.** The test of the gateway's fixes at 620eebe3 found it. With two of four old validators off, its gateway took no post.

**The cause.** [The fix of 1627](bug-1627-a-slow-earlier-epoch.md) did not know in which epoch a chain began. One without blocks may have had its first stored before the change.

**The fix.** `/v1/change/earlier?chain=NAME` answers null also for a chain that is in the state, and has neither arrived nor been carried over. While a gateway waits for an epoch's lists, it asks that of the next one, and goes on once a third and one say so.
A validator that lags, or whose release ignores `chain`, gives the old answer, which only keeps the gateway waiting.

**The test** is the case `new_chain_old_silence`, which failed before. `silent_earlier_epoch` shows that an older chain still waits. **The cost** is one survey every 2 s during such a wait.
