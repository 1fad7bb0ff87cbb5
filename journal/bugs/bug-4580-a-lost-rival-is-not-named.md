# Bug 4580: a post is told to wait for a rival that its gateway has lost

**Open, and not tried.** The landing check found it on 1780e3c0, by seed 167895113419610, which that tree's hash drew. The same seed fails on 709a48af. It has not been shown on real processes.

**How it showed.** A gateway queued block 1 for a poster that never asks again. The disk then rotted, so the gateway waited for that block to be posted again. The standby's key was no producer's. Two teams posted their own block 1 on the same parent for two minutes, and always got 503 `contested`: "post this again on the same parent". The chain never moved. Nothing that had got 200 was lost.

**The cause,** from the run's log and by reading. `free_parent` in `producer/src/admit/parents.rs` answers a post that names its parent with the rival in its way, and does not say that the rival is missing. Only a post without a parent is told of that, and of `--force-block`. So nobody who follows the advice learns that it cannot help, and nor does the simulator's operator.

**To try.** Give the reason of the wait first, if the rival is a block that the disk lacks. We found this too late to check such a change in full.

`a_post_that_names_its_parent_is_told_of_a_lost_rival` plays that seed, and is expected to fail. Until the fix, another tree can draw such a seed, and fail the landing check.
