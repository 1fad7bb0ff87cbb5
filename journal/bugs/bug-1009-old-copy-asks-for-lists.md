---
summary: "A validator on an old copy said 0 without a block that it had stored."
---

# Bug 1009: An old copy said 0 without a block that it had stored

**Fixed.** The test of the validators' disks at 17f47d9e found it. One holder was put on an old copy, and another was paused before the block had a record. The next new disk lost the block.

**The cause.** Repair trusted the mark of an intact disk twice, and an old copy has that mark. It asked for no lists of unrecorded chunks. And it counted a held record with too few answers in `chunks_unsure` alone.

**The first try,** commit cb417ad7, mended only the first. It was taken back, since one seed and three simulated tests failed. Those tests hide a block's record from a validator so that it lacks the chunk, and the lists now told it of the block. They [hide the lists too](../reviews/changed-tests.md#with-lists-at-every-start).

**The fix.** Every start counts as a new disk does. The separate rule for restarts is gone.

**Not chosen.** A mark in a second folder would show an old `chunks`, but not a whole copy that was made after the last vote on a relay block.

**The tests** are `an_old_copy_waits_for_a_paused_holder_of_a_block_without_a_record` and `…_with_a_record`. Both failed before.

**The cost.** Each restart asks each peer for a list. [Bug 90](bug-90-doubt-for-a-day.md)'s doubt can follow a plain restart too: that hears just what an old copy hears while a holder is slow.
