# Bug 2074: A restored archive gives 410 for blocks that it later serves

**Fixed.** The test of the fixes at 231d2201 found it. Nothing is lost. The archive must lie in the data directory.

**A file that cannot be read.** Its block got 410 until a start had read it, since only the outbox heeded an unfinished restore. The routes of blocks now give 503 in its place.
The case `bundle_of_an_unfinished_restore` failed before.

**The cost.** While `import` is unfinished or empty, a gateway with an archive gives 503 for every expired block that the archive lacks.

**A proof that is damaged in the backup.** Its block got 410 for some seconds, until the filler had marked it. To mark it at once would keep a proof that validators still have from being fetched.
The root was that "not found" counted as "lost". Now a block that is not found gets 503, unless the filler had given it up before the read began.
"503 until the filler's first pass" was not built. That pass fetches a day of blocks, and later damage would have shown the same 410. The filler now settles the expired blocks first.
The case `status_behind_a_damaged_proof` was expected to fail.

**An archive's own `import`** had the same fault, found by reading: 410 while it was still being read. The case `bundle_of_an_unread_import` failed before.

**The cost of those two.** An expired block that the archive lacks gets 503 for about a second after a start, and for as long as `import` cannot be read. About 45 lines.
