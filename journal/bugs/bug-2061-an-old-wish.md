# Bug 2061: On a backup, a post got 200 for a block with another `take`

**Fixed.** The test of the fixes at 231d2201 found it. One bundle was prepared freely before a backup, and with a named `take` after it. The restored gateway knew only the first wish.

**The cause** was [the second try at bug 1856](bug-1856-a-forgotten-wish.md), which kept wishes on disk.

**The fix** undoes that, at the cost of bug 1856. To compare the file with the ledger, or with its own time of change, would catch a copy but not a snapshot of the whole disk.

**The test** is the case `wish_after_a_backup`, which failed before.
