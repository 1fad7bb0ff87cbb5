# Bug 1893: A restored gateway forgets the later epoch

**Open.** The test of the latest fixes at 71161f8b found it. Nothing is lost, and the error names the cure.

A gateway with an old genesis restores a later epoch's backup, for which it learns that epoch's genesis from the old validators. It keeps that only in memory. Restarted while they are off, it calls its own data another's.

No fix has been tried. The case `restart_after_a_later_backup` is expected to fail.
