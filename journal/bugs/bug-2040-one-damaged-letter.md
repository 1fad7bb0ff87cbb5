# Bug 2040: One damaged file made the outbox call all later messages lost

**Fixed.** The test of the operator's tools at a33eabe7 found it. A receiver skipped three messages, of which two were sound on the sender's disk, and all were in its archive.

**The cause.** The outbox trusted its index of the files. A damaged one gave nothing, no later one was read, and the search of the archive had ended at the start.

**The fix.** A read that finds a file damaged or gone takes it out of the index, gives 503, and begins that search again.

**The test** is the case `one_damaged_letter`, which failed before. **The cost** is a 503 for that first read.
