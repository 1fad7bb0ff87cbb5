# Bug 4051: an archive that is slower than its chain grows the gateway's queue without bound

**Fixed.** An outside tester of the limits gave the archive syncs of 25 ms, under 20 blocks a second. The folder `queue` grew by 7.5 bundles a second, and every post got 200.

**The cause.** A final block's file stays until it is archived, and only blocks that were not final counted against the queue's length.

**The fix.** A new post gets 429 while 128 files of final numbers are left.

**It costs** such a chain its excess rate. Blocks are still archived one at a time, with four syncs each.

**The test** is `final_blocks_that_stay_in_the_queue_hold_posts_back`.
