# Bug 2063: Messages were called lost while the backup was not mounted

**Fixed.** The test of the fixes at 231d2201 found it. An empty `import` counted as no backup.

**The fix.** It now counts as [an unfinished restore](bug-2042-mail-of-an-unfinished-restore.md). **The test** is the end of the case `letters_that_come_back`.

**The cost.** While an empty `import` is left lying, the outbox gives 503 for messages that really are lost, and says to remove it.
