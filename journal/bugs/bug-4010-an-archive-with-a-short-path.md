# Bug 4010: with `--archive archive`, an import never ended and left out rules

**Fixed.** An outside tester who followed the tutorial found it in version 4.

**The cause.** After each file, the archive synced three folders above it. For a module under a relative path, the third had the empty name, and the import stopped at that error.

**The fix** came with that of [bug 2870](bug-2870-a-whole-archive-gave-410.md), and had no test: only the folders up to the archive's root are synced. Since [bug 4221](bug-4221-an-import-skips-unreadable-rules.md), one module that fails also holds up no other.

**The test** is the case `rules_go_by_their_hash`, which ends with such an import.
