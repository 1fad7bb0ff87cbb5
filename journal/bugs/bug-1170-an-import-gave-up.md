# Bug 1170: an import gave up bundles that validators had

**Fixed.** The test of the operator's tools at d3265877 found it.

**How it showed.** An archive was restored from a backup with one damaged bundle, and restarted at once. It never fetched that bundle. With an older genesis it took no bundle of a later epoch, and logged that it had imported all.

**The cause.** The fix of [1004](bug-1004-a-merge-destroyed-blocks.md) wrote a lone proof without asking anybody, and a start took a lone proof as the last word.

**The fix.** A start asks again for every lone proof's bundle. An import that has met a later epoch says that it will go on there, and not that it is done.

**The test.** `a_start_asks_again_for_the_bundle_of_a_lone_proof` failed before. No test reads the log's line.

**The cost.** After each start, lost blocks count as behind until the validators have denied them again.
