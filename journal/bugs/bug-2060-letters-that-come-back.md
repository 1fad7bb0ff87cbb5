# Bug 2060: A read while the disk was away lost letters until a restart

**Fixed.** The test of the fixes at 231d2201 found it. The fix of [bug 2040](bug-2040-one-damaged-letter.md) had brought it.

**The cause.** That fix took a missing file out of the index for good, although its disk might only be unmounted, or the operator might put it back.

**The fix.** No file counts as lost while the data directory is not in place. Each later read that needs a lost file tries it again.

**The test** is the case `letters_that_come_back`, which failed before. **The cost** is those reads.
