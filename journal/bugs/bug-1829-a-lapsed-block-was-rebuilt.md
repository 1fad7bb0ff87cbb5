# Bug 1829: A restarted gateway took up a lapsed block, and refused its replacement

**Fixed.** The test of the clients at 57e10ceb found it. After a lapse and a restart, posts got 503 for up to 310 s, and then 409.

**The cause.** Holders still list a lapsed block. The gateway ran it to its end, found it valid and queued it.

**The fix.** It asks for a held block's status before it runs it, which costs a current read for each.

**The test** is `a_held_block_that_has_lapsed_leaves_its_parent_free`. It was written with the fix.
