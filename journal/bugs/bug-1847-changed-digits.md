# Bug 1847: A backup mended no changed digit in a genesis, an owner or the twins

**Fixed.** The test of the operator's tools at 57e10ceb found it.

These files have no checksums, and any that parsed passed for sound. The gateway then did not start, or gave 410 for the first id of a final block.

**The fix.** A genesis is sound only if its folder's owner, or a known epoch, has its hash. An owner is sound only if it names a known epoch.
The twins get a sealed copy, `twins.copy`, from which each start mends them, also without a backup. The first start of this release writes it, and cannot see damage from before then.
A checksum within `twins.json` was not chosen, since it would find the damage and not mend it, and older programs could not read the file.

**The test** is the case `changed_digits`, which failed before. **The cost** is one more small file for each change of the twins.
