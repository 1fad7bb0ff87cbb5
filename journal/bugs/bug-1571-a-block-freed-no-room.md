# Bug 1571: after new limits, a block freed no room

**Fixed.** The test of the rules of version 3 found it in the fix of bug 303. Limits, an upgrade and two blocks were repeated, and the third upgrade waited in vain.

It has the cause, the fix and the test of [bug 1572](bug-1572-replaced-rules-came-back.md).
