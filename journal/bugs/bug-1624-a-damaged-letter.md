# Bug 1624: A repeated import got 200 and left a damaged letter on disk

**Fixed.** A review of the gateway's fixes found it by reading. After a restart the messages were gone.

**The cause.** Only what was new to the pile in memory was written.

**The fix.** An import reads the files of its messages back, and writes those that are not sound. The gateway does the same for all received letters every ten minutes, which reads at most their 256 MiB and what was imported.

**The test** is the case `longer_letter`, which failed before.
