# Bug 1563: a removed authority stayed believed

**Fixed.** The test of the earlier fixes at a2351c27 found it. With one malformed file in the system's store, a running gateway never dropped an authority that was deleted there. Nor did it drop the last one of `LATTICE_CA_FILE`.

**The cause.** Any fault was taken for a write in progress, however long it lasted.

**The fix.** A fault in the system's store holds a shorter list back only on the read that first meets it. The private file's authorities end after a minute of bad reads, and its faults no longer hold up the system's changes.

**The test** is `a_lasting_fault_keeps_no_removed_authority`. **The cost:** while a file of authorities stays unreadable, connections under them fail.
