# Bug 1529: A restart revived a block that was dropped as too old

**Fixed.** The test of the clients at a2351c27 found it. Its replacement got 409 until the block was dropped again.

It has the cause, the fix and the cost of [bug 1626](bug-1626-a-slow-block-after-a-restart.md). The case `too_old_after_a_restart` failed before.
