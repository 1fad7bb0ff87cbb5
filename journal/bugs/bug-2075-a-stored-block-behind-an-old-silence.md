# Bug 2075: A new disk waits for validators that never had its chain

**Open.** The test of the fix of [bug 1857](bug-1857-a-new-chain-waits.md) found it. A chain of epoch 2 has a stored block there, and its gateway gets a new disk in epoch 3.
While epoch 1 is off and has not retired, the gateway takes no post. It signs no sibling, and goes on once epoch 1 is back.

**The cause.** Before it takes the block up, `fetch_earlier` asks whether it was ever included. That question names no chain, so validators pass it back through every epoch, and end with 503.

**No fix was tried.** The question would have to name the epoch that the block belongs to. Going on without an answer could run a dropped block's contents twice.

**The test** is the case `stored_behind_an_old_silence`, which is expected to fail.
