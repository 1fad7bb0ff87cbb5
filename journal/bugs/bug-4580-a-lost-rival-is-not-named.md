# Bug 4580: a post is told to wait for a rival that its gateway has lost

**Fixed.** The landing check found it on 1780e3c0, by seed 167895113419610, which that tree's hash drew. The same seed fails on 709a48af. It was not shown on real processes.

**How it showed.** A gateway queued block 1 for a poster that never asks again. The disk then rotted, so the gateway waited for that block to be posted again. The standby's key was no producer's. Two teams posted their own block 1 on the same parent for two minutes, and always got 503 `contested`: "post this again on the same parent". The chain never moved. Nothing that had got 200 was lost.

**The cause.** `free_parent` in `producer/src/admit/parents.rs` answered a post that names its parent with the rival in its way, and did not say that the rival is missing. Only a post without a parent was told of that, and of `--force-block`. So nobody who followed the advice learned that it cannot help, and nor did the simulator's operator.

**The fix.** If the disk lacks the bundle of the rival or of an ancestor, the answer also names that block and the way out. Its code stays `contested`, since the rival may still be posted again and win. The simulator's operator heeds that answer, and still never forces past a stored block. It costs nothing.

**The tests.** `a_contest_names_a_lost_block_only_if_that_holds_the_rival_up` asks the core, and `a_post_that_names_its_parent_is_told_of_a_lost_rival` plays the seed.
