# Bug 1944: A closed epoch's validator never passed `/readyz`

**Fixed.** The changelog admitted it.

Such a validator is owed for 49 hours. But an orchestrator that replaced disks by `/readyz` waited for good, and a balancer that goes by it would hide the closing and the old bundles.

**The fix.** The route no longer ends with its epoch, and says what it says in an open one. Whoever took its 503 for the closing must now ask `/v1/change`.

**The test** is the case `closed_by_readyz`, which failed before.
