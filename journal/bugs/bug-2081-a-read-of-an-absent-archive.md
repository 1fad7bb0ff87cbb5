# Bug 2081: A read while the archive's disk was away made blocks count as lost

**Fixed.** A test of the gateway under disk faults found it. Only the metric and its alert were wrong.

**The cause.** The read took the missing file for damage, and the filler then gave the block up. **The fix.** Both first check that the archive is in place.

**The test** is the case `read_of_an_absent_archive`, which failed before. **The cost** is that check for each missing file.
