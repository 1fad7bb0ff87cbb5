# Bug 120: An old disk kept a chunk's old deadline, and deleted it early

**Fixed in part.**

**How it showed.** A tester of the core found it on four real processes, with a retention of 120 s, no liar and one fault at a time. A block was saved, two disks were backed up, and the block was saved again.
The two backups were restored in turn, and each said `chunks_missing` 0. From 86 s after the second saving no validator could serve the bundle, although the block was final.

**The cause.** A second saving only moves the chunk's deadline. The copy had the chunk, so repair found nothing missing. Catching up by a snapshot also skipped the extension that the ruling gives.

**The fix.** A validator that is fenced gives a whole life to the chunks of all blocks that it does not know to be final. It prunes no chunk before it knows whether it is fenced.

**The test.** `an_old_disk_keeps_a_chunk_for_a_day_after_a_saving_that_it_forgot` in `sim/durability` fails without the fix.

**What it cost.** Those chunks stay for a day after the fence, which adds to [bug 85](bug-85-kept-too-long.md).

**A chunk that was gone.** A tester broke that fix on real processes. The copies were from after the chunk's first life, and held the note that it must not be restored. So repair gave the block up, and it was lost at once.
Now a disk that has been fenced or damaged ignores those notes until it is whole, as an empty one has none. `an_old_disk_restores_a_block_that_it_had_let_go_before_it_was_saved_again` fails without that.

**What is left.** An old disk that no peer notices is not fenced, and keeps the old deadline, or the note. That needs a copy from after the validator's last vote that any peer remembers, such as one taken in a stall, and a second saving
after the copy. `so_does_one_that_nobody_notices` shows it, and is expected to fail.

**What was tried.** The same renewal at every start. It cured this case, and failed five tests, among them `a_validator_that_restarts_in_every_period_still_prunes`: a validator that restarts once a day would never free
such chunks, and a hostile producer could fill its disk.

**What is left to try.** A chunk could carry the period of its last vote, and repair could ask peers for it, for each block that the disk does not know to be final. Liars could then prolong those chunks at each start, but a plain restart would not.
