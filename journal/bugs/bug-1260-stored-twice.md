---
summary: "A new disk left a block that was stored twice out of its own list."
---

# Bug 1260: A new disk did not list the second saving of a block

**Fixed.** A review found it by reading. The test of the validators' disks at 17f47d9e then lost such a bundle in one run of three, within the second saving's retention.
The simulator loses one by this cause every time. The real run has not been reproduced, so it is not shown that it had the same cause.

**The cause.** The first saving has a record, and the second is only in the peers' lists. A new disk listed the block itself only if the lists alone had brought the chunk.
If the record had a part in it, the disk cast no vote for a second record, and its list denied the block to the next new disk.

**The fix.** A listed block joins the disk's own list also if its chunk was here already, and also if an older record names it meanwhile.
Commit cb417ad7 had the same, and was taken back with the first try at [bug 1009](bug-1009-old-copy-asks-for-lists.md).

**The tests** are `a_block_that_is_saved_twice_lasts_its_second_day_on_new_disks`, which lost the block before, and `a_block_that_was_saved_twice_is_listed_here_whichever_saving_brought_its_chunk`.

**The cost.** Such a chunk is kept for a retention time from the repair.
