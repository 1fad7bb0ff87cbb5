# Bug 1893: A restored gateway forgets the later epoch

**Fixed.** The test of the latest fixes at 71161f8b found it. Nothing was lost, and the error named the cure.

A gateway with an old genesis restores a later epoch's backup, for which it learns that epoch's genesis from the old validators. It kept that only in memory. Restarted while they were off, it called its own data another's.

**The fix.** It keeps that genesis in `later-genesis`, with a checksum. The file counts only if it descends from the newest epoch that the network shows. The network is still asked first, since it may have newer URLs.

**The test** is the case `restart_after_a_later_backup`, which failed before. **The cost** is one file. Such a start still waits some seconds for the silent validators.
