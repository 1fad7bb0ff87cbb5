# Bug 2: After a jump of the clocks, repair skipped blocks that were owed and said "done"

**Fixed.**

**How it showed.** All clocks were days ahead for a minute, and right ever after. The disks were then replaced in turn, each once `chunks_missing` was 0, and a block that was 95 s old was lost.

**The cause.** Repair judged a block's age by relay time, which had followed the clocks and cannot come back. It also took a block's remaining life from its peers.

**The fix.** A final block is too old only if this disk saw its height a whole retention time ago, in running time ([bug 1](bug-01-clocks-ahead-at-a-start.md)). A new disk has seen
nothing, so it restores all that its peers can rebuild. So that blocks do not live for ever, pruning leaves a note for each block without a final ruling, and such a block is not restored again
unless it is pending, newly ruled on, or handed in again.

**Tests.** `repair_skips_no_block_after_a_jump_that_was_put_right` in `sim/durability`. `repair_gives_a_block_that_was_only_saved_one_life_and_no_more` in `sim/retention` holds the note.

**What it cost.** A new disk keeps a restored chunk for up to a day longer than its peers do.

## The second reading

Repair was read against new disks, lost milestones and blocks that are saved again after their note. It held.

**Who found it.** The review of commit 5a09828.
