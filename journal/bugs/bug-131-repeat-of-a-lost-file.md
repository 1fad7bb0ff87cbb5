# Bug 131: a gateway said 200 to a repeat of a block whose file it had lost

**Fixed.**

**How it showed.** A tester of the clients removed a file from a running gateway's queue, or flipped a bit in it, and posted the block again, as the operator's guide says. The answer was 200, nothing was written,
and the chain stood still. After a restart the block was gone.

**The cause.** A repeat was answered from the ledger in memory. The queue's files were checked only at a start.

**The fix.** A repeat of a queued block reads its file. If that fails, the gateway signs the header again and writes the file from the post, and a delivery that was waiting for the file goes on.
If the write fails too, the answer is 500, since the block may still become final. The 503 of a gateway that cannot read a file no longer blames only a full disk.

**The test.** `a_repeat_writes_a_lost_or_damaged_file_again`, in `gateway/tests/gateway/disks.rs`.

**The cost.** A repeat reads and checks up to 5 MB more. The new file has the gateway's present key, so the block is `dropped` if that key is no producer's.

## A name that was not synced

A tester broke the fix on real processes. If the folder's sync failed while the file was written again, the next repeat could read the file, and got 200. A power cut then lost the block.
Now a repeat also syncs the folder. `a_repeat_does_not_confirm_a_file_whose_name_is_not_synced` in `gateway/tests/gateway/disks.rs` fails without that: with the sync taken out by hand, it gets 200 for 500. It costs one sync for each repeat.
