# Bug 67: An old disk that no peer noticed said that it lacked nothing, and replacing the next disk lost saved blocks

**Fixed.** The first two fixes below left a hole, and the last section replaced them.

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

## When the holders' lists do not come

**How it showed.** A tester broke that fix on six real processes. V came back on an old copy, and lost its links to two holders. A third holder had just lost its chunks. V read three lists, gave up on the
silent two, and said `chunks_missing` 0. Those two disks were replaced, and a saved block was lost.

**The cause.** A start became suspect only if a list named something. Silence raised no suspicion.

**The fix.** With fewer than 20 validators, a start is also suspect if one of its lists is abandoned, or is still open when "done" stops waiting.
`a_start_at_which_lists_do_not_come_keeps_counting_until_a_holder_must_have_answered` fails without it. In the tester's script V now keeps counting and gets its chunk, and all six serve the block.

**What it cost.** Nothing if every peer answers. In such a network, a restart while a peer is down needs n − `data_chunks` inventories. If n is a multiple of three and a full third is down, `chunks_missing` stays above 0
until one of them is back, or the blocks in doubt would have expired.

## From 20 validators on

**How it showed.** By reading, and then in a test. A start was content with 12 lists that named nothing, however many others were silent, and those 12 need not include a holder.

**The fix.** No start is trusted or suspected any more. Each gives the whole proof, as [bug 66](bug-66-votes-outlive-their-disk.md) describes, which also has the cost.

**Tests.** `a_start_is_not_done_on_the_word_of_a_sample_that_may_include_no_holder` was expected to fail, and now passes. Half of
`a_sample_of_inventories_is_enough_after_a_restart_but_not_after_a_lost_disk` demanded the bug, and [is replaced](../reviews/changed-tests.md).
