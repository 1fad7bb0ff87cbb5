# Bug 1863: A long gap in the archive hid the untaken messages before it

**Fixed.** The test of the fixes for moves and restores at ec8f8d49 found it.

The search ended after a window of expired blocks in a row, which is right only for validators. It now goes on at the archive's next block below.

**The test** is the case `mail_behind_a_gap`, which failed before. **The cost** is a window of denials for each long gap.
