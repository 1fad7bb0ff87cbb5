# Bug 325: Two gateways in turns sign siblings of final blocks

**Fixed in part.** A gateway that [follows its chain by proofs](gateway-follows-proofs.md) hears late when its poll lies at a paused validator. Two gateways of one chain took turns, each with `wait=final`, beside two paused validators of seven. Of 103 posts, 12 were signed on an old tip and ended as `refused`. On d7b9d78 none of 81 did, and without the pauses none of 124.

**The fix.** A post to an empty queue consults a quorum if the chain has several producer keys, or if the gateway has seen another's block in the last hour. The first use of its own key elsewhere can still surprise it.

**The test.** `testing/promises/cases.py in_turns` had 21 of 200 refused before the fix.

By a later reading, not only the first use of the key can cause it. A restart forgets that the gateway has company, and a fetched proof that raises the final tip hides a foreign block from `Ledger::hear`.
