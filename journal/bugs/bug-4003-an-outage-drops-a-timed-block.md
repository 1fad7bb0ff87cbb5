# Bug 4003: an outage drops a block that reads the time, and its descendants

**Fixed.** An outside tester who recorded clients' requests paused two of four validators for 25 s. A block that had got 200 ended as `dropped`, and so did its child, which never read the time.

**The cause.** The block's time had grown older than its rules allow, so validators refused it. The gateway took that for the end of the post, although it had chosen that time itself.

**The fix.** It [prepares the body again](../decisions/gateway/a-post-is-kept.md), and then each descendant, whose mailbox has changed. A post is dropped only if its team has stated the time, or a head that no new envelope gives.

**It costs** one more run of the rules and one more file for each such post. A body whose rules allow less time than the network ever needs holds its place for 16 tries.

**The tests** are `a_block_that_has_grown_too_old_is_prepared_again_with_its_descendants` and its neighbours, and the case `too_old_is_prepared_again`. Cases that need a block to be dropped for its age now state its time.
