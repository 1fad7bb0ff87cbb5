# Bug 1941: An import did not mend files that were no text or could not be read

**Fixed.** The test of the operator's fixes at 2f5c0929 suspected it.

A gateway's own `owner` with a flipped bit in its version passed for sound. A bad sector in any of its files ended the import, although the backup had that file. Either way the gateway did not start.

**The fix.** An `owner` is mended from the sealed copy in `final`, or from the backup. A file that gives EIO is replaced if the backup's is sound.
The error may pass, and a letter may be longer than the backup's, so the old file goes into a folder `set-aside`. An import now also refuses another network's data directory before it writes there.

**The test** is the case `damaged_data`. All six of its trials failed before. **The cost** is the room for those files.
