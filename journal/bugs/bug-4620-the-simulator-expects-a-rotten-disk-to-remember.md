# Bug 4620: the simulator expects a damaged disk to remember a loss

**Fixed.** It was in the simulator's checker, and could fail a landing check, which draws three new seeds. Seed 910000000371 showed it, among some hundreds of new ones, and does so on 38ec8e39 too.

**How it showed.** A post was queued, lost to a final rival before its sync, and was answered with `lost_to`. Two flipped bits then took the rival's proof from the disk. The next start told of the block as `received`, and 20 ms later as `orphaned`, with the same `lost_to`. The checker said that a block was taken although each of its posts was refused.

**The cause.** `lost_to` says that a block can never be final, and not that it was never queued. The gateway syncs the proof before that answer, so that a restart says nothing more of the block. The checker demanded that of a disk that has lost the proof, which nothing can do. The block was never offered, and the edge answers a reader with 503 until it has caught up.

**The fix.** Once a gateway's disk is damaged or replaced, it may tell again of the posts that it has called lost. After a mere crash it still may not, every other refusal counts as before, and each `lost_to` is still held against the relay chain.

**The test** is `a_damaged_disk_may_tell_again_of_a_post_that_has_lost`, which plays that seed.
