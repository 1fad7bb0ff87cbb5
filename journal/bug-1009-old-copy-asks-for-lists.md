---
summary: "A validator on an old copy said 0 without a stored block that had no record yet."
---

# Bug 1009: An old copy said 0 without a block that it had stored

**Open.** The test of the validators' disks at 17f47d9e found it. One holder was put on an old copy, and another was paused before the block had a record. The next new disk lost the block.

**The cause.** Only a disk that knew of a loss asked for its peers' lists of unrecorded chunks. An old copy knows of none.

**The try.** Every start asks. Nothing else was tried.

**Its test** was `a_disk_that_seems_intact_is_not_done_without_a_block_that_its_peers_list`.

**The cost.** Each restart asks each peer for a list, and `chunks_missing` stays above 0 until a quorum's lists are settled.

**What is left.** If the block has a record and too few of its holders answer, an old copy counts it in `chunks_unsure`, and not in `chunks_missing`.

**Taken back.** Commit cb417ad7 has the try and its test. It made the seeds and three simulated tests fail, probably since with lists at every start a validator restores chunks that those tests need it to lack.
