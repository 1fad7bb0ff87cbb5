# Bug 120: An old disk kept a chunk's old deadline, and deleted it early

**Fixed.**

**How it showed.** A tester of the core found it on four real processes, with a retention of 120 s, no liar and one fault at a time. A block was saved, two disks were backed up, and the block was saved again.
The two backups were restored in turn, and each said `chunks_missing` 0. From 86 s after the second saving no validator could serve the bundle, although the block was final.

**The cause.** A second saving only moves the chunk's deadline. The copy had the chunk, so repair found nothing missing. Catching up by a snapshot also skipped the extension that the ruling gives.

**The fix.** A validator that is fenced gives a whole life to the chunks of all blocks that it does not know to be final. It prunes no chunk before it knows whether it is fenced.

**The test.** `an_old_disk_keeps_a_chunk_for_a_day_after_a_saving_that_it_forgot` in `sim/durability` fails without the fix.

**What it cost.** Those chunks stay for a day after the fence, which adds to [bug 85](bug-85-kept-too-long.md).

**A chunk that was gone.** A tester broke that fix on real processes. The copies were from after the chunk's first life, and held the note that it must not be restored. So repair gave the block up, and it was lost at once.
Now a disk that has been fenced or damaged ignores those notes until it is whole, as an empty one has none. `an_old_disk_restores_a_block_that_it_had_let_go_before_it_was_saved_again` fails without that.

## An old disk that nobody notices

**How it showed.** A copy from after the validator's last vote that any peer remembers, such as one taken in a stall, is not fenced. Nor is a disk on which only `chunks` was put back.
It kept the old deadline, or the note, and said that it lacked nothing.

**What evidence there is.** The relay chain knows nothing of a block that is only saved. The certificate and the votes are with the backers, who may lie. That leaves the other holders, and of those
only one honest one is sure to be among the inventories that repair waits for. So one peer's word must be enough to keep a chunk, and no number of peers may shorten its life.

**The fix.**

- A holder syncs the period of its vote before it signs: in the chunk's record the first time, and in a note in the archive after that. Its inventory gives the latest period for each block that is not final.
- Until a disk is whole, repair takes the latest period that any list gives, up to that of its own start. If that period's day is not over, it restores the chunk whatever the note says, or gives it a whole life if its deadline is too early.
  A list is settled only once that is synced. The period is passed on unchanged, so it outlasts the replacing of every disk, and honest validators do not keep a block alive for each other.
- A ruling in the archive keeps its block's chunk for a day, whatever deadline the chunk has. While rulings are missing, pruning waits, for one life at most.

**What liars can do.** They can hide a saving, but an honest holder's list is among those that count. They can invent one, and so keep a chunk that is not final for another day at each start.
Its chain pays for that from the allowance for restored blocks without a ruling. They could already fill that allowance with invented blocks, so the bound on the disk is the same.
By naming ever later periods they can use up the allowance of a chain that has dozens of blocks which are not final. That takes a repair of many minutes, and keeps it in doubt, as in [bug 90](bug-90-doubt-for-a-day.md).

**The tests.** `so_does_one_that_nobody_notices`, and the four in `sim/tests/durability/old_chunks.rs`, fail without the fix. So does the case `old_chunks` of `testing/promises/cases.py`, on real processes.

**What it cost.** Stored chunks have 8 bytes more, and inventories 10 for each block that is not final. A second vote for a block, in a later period, waits for a sync of the archive.
After a start, each chunk that is not final is read once. A validator that missed a second saving keeps the chunk for a day from its next start, and a lost archive keeps final chunks for a day from when their proofs are back. Both add to bug 85.

**What failed on the way.**

- The fence's renewal at every start. It failed five tests, among them `a_validator_that_restarts_in_every_period_still_prunes`: a hostile producer could fill the disk of a validator that restarts once a day.
- Asking peers for the remaining life was rejected on paper. A restored chunk has a whole one, so validators that restart would renew each other's for ever.
- So was a note for every vote. Anybody can ask for one in each period of a chunk's first hour, which would be 60 notes for each block of a hostile chain. After three, a note vouches for 32 periods ahead.
