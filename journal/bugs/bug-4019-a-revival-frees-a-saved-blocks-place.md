# Bug 4019: a revival gives a saved block's place to a sibling

**Fixed.** An outside tester who recorded clients' requests showed it.

**How it showed.** A block was called saved, and all validators stopped before it was approved. After a revival with whole disks, a standby's sibling became final in its place (P85).

**The cause.** A successor took over each chain's final tip and its blocks with certificates, and no other pending block.

**The fix.** The revivers [rebuild and run each such block](../decisions/epochs-and-versions/saved-blocks-in-a-revival.md), and the closing rules the valid ones final.

**The cost.** Each operator puts its chunks of the pending blocks into the shared folder, and runs them all once.

**What remains.** A block whose chunks are on too few of the disks that take part cannot be run, and nor can one of versions 1 to 3. The account calls those `not final`.

**The tests** are `a_saved_block_is_kept_if_it_is_valid_whatever_a_leader_says` and `a_block_that_nobody_can_rebuild_is_not_kept_on_a_leaders_word`, and in the long tier the case `saved_before_a_revival`.
