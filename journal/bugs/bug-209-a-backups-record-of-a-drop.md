# Bug 209: a backup's record of a drop deleted a block that was posted again

**Fixed.**

**How it showed.** A tester found it by reading, and a test confirmed it. A gateway drops a block, a backup is made, and the block is posted again and gets 200. The backup is then copied over the folder, which removes no file.
The next start found the record in `dead`, and deleted the block from `queue`.

**The cause.** A block with both files was taken for one whose burial a crash had cut short.

**The fix,** in `gateway/src/disk.rs`. A dropped block with both files lives, and its record goes. That is also right after such a crash, since a death is announced only once its block's file is gone.
The record still wins if the block's parent is dead, or if a queued block without a record has its number. Otherwise a backup's copy of a block would compete with its replacement. A block that ended in any other way cannot become final by being posted again.

**The tests** are in `gateway/src/disk/tests.rs`. `a_backups_record_of_a_drop_does_not_remove_a_block_that_was_posted_again` fails without the fix.
`a_backups_copies_of_dropped_blocks_do_not_compete_with_their_replacement` guards the exceptions.

**What it cost.** A block that a backup brings back, and that was dropped since and not replaced, is offered again. It would be if the backup replaced the folder, too, and `dropped` never promised otherwise.

**A hole in that fix.** Another tester showed on real processes that the block was still deleted if its parent had been posted again too, and had become final. The parent's record came back, and had no file in the queue to outweigh it.
Such a record now ends a child only if another queued block has the parent's number. `nor_does_the_record_of_its_parents_drop` failed before. So that a power cut cannot leave the same files, a burial syncs the queue once for each block, and not once in all.
Its cost: a backup that was taken in the middle of a burial, and has a child's file without its parent's, now leaves a gap. The gateway then says 503 and names the missing block, as in bug 95. A third tester showed that once, and no loss or fork.

**A second hole, and the end of the rule.** A tester's backup also had a replacement of the first block in its queue. That number was final, but the file counted as a rival, so 14 of 20 blocks that had got 200 were deleted.
Ignoring final numbers would have been a third exception, and a lost disk does not know them. Either file can be the backup's, so no rule about files can be right.

A start now deletes nothing for a record of a drop. A block with both files waits behind its siblings, like [two files with one number](bug-196-two-files-with-one-number.md), until it is the next or the chain has passed it. Its delivery then ends it on a fact.
That also removes the gap above, and the sync for each buried block. `nor_does_the_record_of_its_parents_drop` has the new case, and `reposted_on_new_disk` and `replaced` in `testing/promises` play both directions on real processes.
