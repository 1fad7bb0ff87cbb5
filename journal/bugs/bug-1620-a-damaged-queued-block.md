# Bug 1620: One damaged queued block kept a gateway from starting

**Fixed.** The list of known bugs at 17f47d9e named it. The start failed even if the block was final or validators held it, and the sound blocks below it were not delivered. Damage during a crossing ended the process.

**The cause** was a choice: nothing else kept a new post from taking the lost block's place.

**The fix.** The file's name still has the number and the id, so the ledger keeps that place, also across a change of validators. The block is rebuilt if it is stored. Until then a post without a parent gets 503, which names it.
If it was the queue's last, a post that names its parent may be any block, so a team without the bundle need not delete a file.

**The tests.** `a_damaged_file_is_a_gap_even_at_the_end_of_the_queue` and the case `gaps_across_a_change` failed before. `no_flipped_bit_is_believed` now demands the gap, where it demanded the error.

**The cost.** The damage shows in `/readyz` and the log, and no longer in an exit code.
