# Bug 4462: a follower called copied blocks expired when its source went down in mid-copy

**Fixed.** A tester of the archives found it on real processes. The source gave one page and became unreachable. Blocks of that page that need a child's proof got 410 until the source was back, and then 200.

**The cause.** Once the source had given or denied a block, the follower took that for its last word. But such a block is proven from above, and the blocks above were still to come.

**The fix.** The source's answers on a run of missing blocks count only if the block above that run is no longer awaited. That covers denials too, since the header of a denied bundle is proven in the same way. For the same reason, a denial does not count if the source is silent when asked for that header.

**The cost.** A block that the source has truly denied gets 503 for as long as the source owes a later block of the same gap. If the validators fill that one, the 410 waits for the next pass, 10 s later at first.

**The tests** are `a_block_is_not_gone_while_the_source_may_give_the_child_that_proves_it` and `a_source_that_goes_down_in_mid_copy_causes_no_denial`.
