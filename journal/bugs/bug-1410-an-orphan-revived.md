# Bug 1410: a change of validators made an orphan's bundle final

**Fixed.** The test of the fixes to mail and changes found it.

**How it showed.** A block lapsed, and its child was orphaned. The first was posted again, and became final. After a change of validators, a standby gateway made the child final too.

**The cause.** The fix of 1223 took up all that the earlier epoch held, also blocks that had ended there.

**The fix.** It takes only those that were never included, which costs one question for each. The same goes for a parent, which otherwise passes for the twin of its repeat. The case `ended_before_a_change` has a lapsed block and its child.
