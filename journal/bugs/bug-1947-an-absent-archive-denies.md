# Bug 1947: While an archive's disk was away, its old blocks got 410

**Fixed.** The script of [bug 1860](bug-1860-an-archive-in-a-mount-point.md) showed it in passing.

A file that the empty mount point lacked counted as one that the archive lacks. A read that finds nothing now checks that the archive is in place, and otherwise gives 503 for what the validators no longer have.

**The test** is the case `absent_archive`. **The cost** is one look at a file for each such read.
