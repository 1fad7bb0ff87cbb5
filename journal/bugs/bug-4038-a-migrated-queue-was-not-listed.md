# Bug 4038: `gateway queue` did not see a migrated queue

**Fixed.** `queue drop` exited with 0 and dropped nothing, and the blocks then became final.

An outside tester of the operator's tools found it, in three runs of three. `migrate gateway` reported four queued blocks, and `queue list` said "0 queued".

**The cause.** A queue of versions 1 to 3 waits in the folder `inherited` until the new gateway has posted it to itself. The commands read only the log.

**The fix.** Both read that folder too. A drop leaves the block's status there, as `--force-block` does. It costs nothing for a gateway that has inherited no queue.

**The test** is `an_operator_can_list_and_shorten_a_queue_that_has_crossed`.
