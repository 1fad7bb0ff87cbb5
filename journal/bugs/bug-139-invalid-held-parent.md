# Bug 139: after a lost disk, a post on an invalid parent was told to try again

**Fixed.**

**How it showed.** A tester of the clients suspected it by reading, and the test confirmed it. Lying backers had a block with a wrong head stored, and never included. Its gateway lost its disk.
A post on that block, or on a descendant, got 503 "not seen on the relay chain yet" until a sibling was final, much as in [bug 101](bug-101-parent-that-lost.md).

**The cause.** At its start the gateway rebuilt the block, found it invalid, and forgot it. No ruling ends a block that is not included.

**The fix.** It remembers the held blocks that it found invalid, or that a third and one call badly encoded. A parent whose headers lead to one gets 409 `wrong-parent`. A restart finds them again.

**The test.** `a_held_parent_that_is_invalid_is_called_wrong`, in `gateway/tests/gateway/lost_disks.rs`, failed before.

**The cost.** An id for each such block. A parent that some validators hold, but too few to rebuild it, still gets 503: it may be valid, and be handed in again.
