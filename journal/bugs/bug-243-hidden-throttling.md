# Bug 243: blocks waited 43 s for their chain's rate, and no status said so

**Fixed.** With 36 blocks posted 500 ms apart on a chain of 6 s, `waiting_s` was 0 with 14 queued, and each waited for "the log to include it".

**The cause.** A validator's `waiting_s` raises an alert, so it leaves out every wait that one chain can cause. The gateway only passed that figure on.

**The fix.** A gateway's `waiting_s` counts its own oldest block, and `queue` gives their number and the rate. A block's `waiting_for` names the rate: at a validator while the chain has no token, and at a gateway until it is included. At first the gateway left its oldest block to the validators' words, but it uses those only if they know more than it does. The validators' words hold no time, since a client takes them only if a third and one give them alike. Their `waiting_s` is unchanged, or any chain could page every operator.

**The tests.** `its_status_counts_the_wait_of_its_own_queue` and `a_block_that_waits_for_its_chains_rate_says_so`.
