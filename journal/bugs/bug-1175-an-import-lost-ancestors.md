# Bug 1175: one damaged bundle made an import lose its ancestors

**Fixed.** The test of the operator's tools at d3265877 found it.

**How it showed.** Among 13 blocks that only their children prove, one bit flipped in the last one's bundle. The archive that imported them lost all 13.

**The cause.** The import left out the whole file, although its header was sound and was the only link. The walk down from a proof also stopped at a bad bundle.

**The fix.** An import takes a sound header that the archive lacks, and the walk goes on past a bad bundle, which alone counts as lost.

**The test.** `a_damaged_bundle_in_an_import_still_proves_its_parent` failed before.

**The cost.** None.
