# Bug 325: Two gateways in turns sign siblings of final blocks

**Fixed.** A gateway that [follows its chain by proofs](../decisions/gateway/gateway-follows-proofs.md) hears late when its poll lies at a paused validator. Two gateways of one chain took turns, each with `wait=final`, beside two paused validators of seven. Of 103 posts, 12 were signed on an old tip and ended as `refused`. On d7b9d78 none of 81 did, and without the pauses none of 124.

**The first fix** let a post to an empty queue consult a quorum if the chain had several producer keys, or if the gateway had seen another's block in the last hour.
That guessed at company, and each guess had a hole: the first use of the key elsewhere, a restart, a fetched proof that hid the foreign block from `Ledger::hear`, and a queue that only seemed not to be empty.

| option | |
|---|---|
| Store the sign of company, and note it wherever the final tip rises | It leaves the first use of the key, which is what a failover is. |
| Sign at once, and confirm beside the delivery | It adds nothing to the wait. But a block that has left cannot be called "not taken", so a failed look could only give 500. |
| **Every post confirms, except within a burst** | Chosen. It removes the guess. A burst is a post within a second of the last, whose block is not seen included. |

[The look was then made cheap](../decisions/reads/current-reads.md#a-gateways-posts), and is made ahead for a regular post.

What is left is a race: within one second a block must be taken here, included, and given an included child elsewhere, while the gateway hears nothing of it. The later sibling then ends `refused`. `current=true` closes that too, at one round for each post.

**The tests.** `testing/promises/cases.py in_turns` had 21 of 200 refused before the first fix. The four tests that [were given `current=true`](../reviews/changed-tests.md#with-bug-180) are back in their first form. `an_old_tip_takes_no_post_behind_a_queued_block` is new.
