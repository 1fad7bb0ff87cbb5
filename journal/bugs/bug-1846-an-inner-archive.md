# Bug 1846: A backup did not mend an archive inside the data directory

**Fixed.** The test of the operator's tools at 57e10ceb found it.

The import replaced a file only if the backup's had the data directory's checksum, which an archive's files lack. It kept the damaged block, and said that the backup may be removed.

**The fix.** A folder with an archive's `owner` is left to the archive's own import, which verifies each file. If that does not end well, the backup stays.

**The test** is the case `inner_archive`, which failed before. **The cost** is that such a start verifies the backup's whole archive before the gateway listens.
