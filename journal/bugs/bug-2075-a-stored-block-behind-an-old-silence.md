# Bug 2075: A new disk waits for validators that never had its chain

**Fixed.** The test of the fix of [bug 1857](bug-1857-a-new-chain-waits.md) found it. A chain of epoch 2 has a stored block there, and its gateway gets a new disk in epoch 3.
While epoch 1 is off and has not retired, the gateway takes no post. It signs no sibling, and goes on once epoch 1 is back.

**The cause.** Before it takes the block up, `fetch_earlier` asks whether it was ever included. That question names no chain, so validators pass it back through every epoch, and end with 503.

**The fix.** Those questions go no further back than the oldest epoch whose lists the start has needed (`Client::down_to`). Going on without any answer could run a dropped block's contents twice.
The first idea was to ask only the epoch that listed the block. But a later epoch may have included the same id, and a block that crossed alone has its parent in an earlier one.

**The cost.** No request more, and about 20 lines. A chain that is older than the silent epoch still waits for its lists, since a stored block may lie there.

**The test** is the case `stored_behind_an_old_silence`, which was expected to fail.
