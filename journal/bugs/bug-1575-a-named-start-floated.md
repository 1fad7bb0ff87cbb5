# Bug 1575: a drop brought an upgrade before the block that its owner named

**Fixed.** The test of the rules of version 3 found it in the fix of bug 1150.

**The cause.** If the named block itself kept earlier limits, `follow_rules` put a floating start in place of the named one.

**The fix.** A start that is there keeps its kind. It costs nothing.

**The test** is `a_named_start_stays_named_under_a_block_with_the_earlier_limits`.
