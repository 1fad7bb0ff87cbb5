# Bug 1626: A restarted gateway built on a block that it had dropped as too slow

**Fixed.** [The fix of bug 1022](bug-1022-a-cut-of-time.md) named it as a cost. The lighter replacement got 409, and a post without a parent got 200 and was dropped with the slow block.

**The cause.** A start takes up every held block, since its disk may be from before a repeat that passed.

**The fix.** It still does, but until that block is stored or dropped again, other posts get 503. To pass it over would let an old disk sign the sibling of a stored block.

**The test** is `a_restart_builds_nothing_on_a_block_that_was_too_slow`, which failed before.

**The cost.** Such a start takes no post until the backers have declined the block again.
