# Bug 67: An old disk that no peer noticed said that it lacked nothing, and replacing the next disk lost saved blocks

**Fixed.**

**How it showed.** The tester of the core protocol found it, on four real processes. One validator came back on an old copy of its disk, after the others had restarted and forgotten its votes. It was not fenced,
restored 10 of 26 chunks, and said `chunks_missing` 0. The next disk was replaced, and ten saved blocks were lost. In the control, a fenced disk never finished, because the registrar had slowed the chain.

**The causes.** Only a fence or damage made repair strict. Otherwise a block that it could neither restore nor show to be unsaved was put aside, and left the count. And repair's allowance for blocks without
a ruling went by the chain's present rate, and not by the one under which they were saved.

**The fix.** A validator cannot tell a restart from a start on an old copy. So if the inventories that it reads at a start name such a block, or it stops waiting for them with blocks left, repair is as strict as after
a loss: the count stays above 0 until n − `data_chunks` inventories leave no doubt, and the allowance is that of a chunk's whole life. The state keeps each chain's shortest interval and largest burst, and the allowance goes by those.

**Tests.** `a_block_that_a_start_cannot_restore_keeps_counting_although_the_disk_is_marked_whole` and `blocks_that_were_saved_before_their_chain_was_slowed_are_restored`, in `validator/src/recovery`. Both fail without the fix.
The tester's script and its control now restore all 30 chunks, and every bundle is served.

**What it cost.** Eight bytes for each chain in the state. After a plain restart, a block that was never saved keeps `chunks_missing` above 0 while the validators who could deny it are silent. A liar can so make a
restarted validator read two thirds of the inventories, and take a day's allowance of invented blocks and not an hour's.

**What was not taken.** Clearing the mark "whole" at every start that finds itself behind. Such a disk gives no denials and no list of held blocks, so a rolling restart beside one liar could stop every gateway for a day.
An unnoticed old disk therefore still denies what it has lost. It counts among the faulty third for that, and the count now shows for how long.
