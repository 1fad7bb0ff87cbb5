# Bug 1301: A seal dropped the queue of a gateway that still ran

**Fixed.** The seal is gone. `lattice migrate` stops no chain by an order, and copies a gateway's queue as it is. The rest of this page is about the seal.

The guide to the carry-over warned of it. The seal changes a chain's rules, so a gateway of the first release drops its queued blocks, which had got 200.

**The first fix.** `change seal` gives no order until every chain has stood still for longer than one with a queue would: half its interval and about 6 s, and a minute at most. After two minutes it fails and names the busy chains.

**The second fix** is for blocks that were posted between that look and the order. We had taken the suspension for harmful, but the old gateway drops nothing for it. It only refuses new posts, each after a look of its own.
So the seal suspends all chains, waits about 6 s, and looks again before it takes any fuel. A chain that has moved is resumed and waited for, three times at most. The first wait now also covers a suspended chain, whose saved blocks still come in.

**The tests** are `a_seal_waits_for_the_queue_of_a_gateway_that_still_runs`, `blocks_that_are_posted_as_the_seal_begins_are_kept` and `a_seal_waits_for_the_saved_blocks_of_a_suspended_chain`, which failed before.
**The cost** is those waits. A team that keeps posting holds the seal up until the registrar suspends its chain. While a late chain empties its queue, the others are already suspended.

**What is left** is a queue that does not move its chain in time, and whose gateway runs after the fuel has gone:

- The gateway is paused or cut off. `blocks_that_no_validator_has_seen_outlast_a_seal` shows that, and is expected to fail.
- The suspension comes between a first post's own look and its hand-in, or was ordered by hand.
- The chain's interval is over two minutes.
- The seal is killed between its two looks, and so forgets the first.

**Why the rest has no fix.** The old gateway cannot be changed. It answers 200 without telling anybody, and the old validators count no hand-in that they refuse for a suspension. So no look shows such a block. It is deleted once the rules of its number change.
A seal would have to stop the tips and leave the rules alone. A suspension lets 16 more blocks in, and the slowest rate lets one in at once and another after 25 days. Either would fork the chain, which is worse than a block that is reported as `dropped`.
