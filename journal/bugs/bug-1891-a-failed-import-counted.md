# Bug 1891: A message was called lost after an archive's import had failed

**Fixed.** The test of the latest fixes at 71161f8b found it. The disk with the import came late. The outbox passed over a message, and gave it after the next try.

**The cause.** Any try at the import counted as having looked there, which is a way around [bug 1864](bug-1864-lost-before-it-looked.md)'s fix. Now only one that succeeds does.

**The cost.** While an import keeps failing, the outbox gives 503 for a message that it lacks.

**The test** is the case `import_of_a_late_disk`, which failed before.
