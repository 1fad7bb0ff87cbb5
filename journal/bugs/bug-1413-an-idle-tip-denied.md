# Bug 1413: a new disk denies an idle chain's newest block for a second

**Fixed.** The test of the fixes to mail and changes found it.

If the block is from an epoch that has served its time, `predecessor.rs` gives 410 before the tip's proof has been fetched.

**The fix** is [bug 1412](bug-1412-a-mailbox-denied.md)'s, by number and by id. Peers' denial now takes a quorum, since a liar and the asker itself made a third and one.

**The test** is the case `idle_routes`, which also sees that a proof which nobody has is denied in the end. The earlier programs fail it sooner, at bug 1412.
