# Bug 2074: A restored archive gives 410 for blocks that it later serves

**Fixed in part.** The test of the fixes at 231d2201 found it. Nothing is lost. The archive must lie in the data directory.

**A file that cannot be read.** Its block got 410 until a start had read it, since only the outbox heeded an unfinished restore. The routes of blocks now give 503 in its place.
The case `bundle_of_an_unfinished_restore` failed before.

**The cost.** While `import` is unfinished or empty, a gateway with an archive gives 503 for every expired block that the archive lacks.

**What is left.** A block whose proof is damaged in the backup gets 410 for some seconds, until the filler has marked it. To mark it at once would keep a proof that validators still have from being fetched.
The case `status_behind_a_damaged_proof` is expected to fail.
