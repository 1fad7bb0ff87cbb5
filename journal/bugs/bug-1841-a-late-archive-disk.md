# Bug 1841: A gateway whose archive's disk was mounted late archived nothing

**Fixed.** The test of the operator's tools at 57e10ceb found it.

Each write saw that the folder had been replaced, and was tried again without end. The gateway stayed ready, so nothing restarted it, and another producer's blocks expired. Only the data directory was watched.

**The fix.** The archive's folder is watched too, and the gateway stops within a second. **The test** is the case `late_archive`, which failed before. **The cost** is one look at a file each second.
