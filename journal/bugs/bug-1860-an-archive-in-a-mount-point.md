# Bug 1860: A gateway began a new archive in the mount point of an absent disk

**Fixed.** The test of the fixes for moves and restores at ec8f8d49 found it. The fix of bug 1841 had brought it.

The gateway stopped as soon as its archive was gone. Its restart claimed the empty folder, and moved its final blocks there. The disk hid them when it came back.

**The fix.** It stops only if another archive has taken that place, or the disk is back and the lock is stale. No test has a stale lock. The data directory also keeps the archive's path in `archive-path`, and a start refuses if that folder is now empty or gone. An import leaves that file out.

**The test** is the case `absent_archive`, which failed before. **The cost** is that whoever means to begin anew in an empty folder must remove that file, as the error says.
