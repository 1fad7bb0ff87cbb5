# Bug 1301: A seal dropped the queue of a gateway that still ran

**Fixed in part.** The guide to the carry-over warned of it. The seal changes a chain's rules, so a gateway of the first release drops its queued blocks, which had got 200.

**The fix.** `change seal` gives no order until every chain has stood still for longer than one with a queue would: half its interval and about 6 s, and a minute at most. After two minutes it fails and names the busy chains.

**What is left** is a block that is posted after that look. The first release's gateway cannot be changed, and only a change of rules stops that release's tips: a suspension lets 16 more blocks in.

**The tests** are `a_seal_waits_for_the_queue_of_a_gateway_that_still_runs`, and `blocks_that_are_posted_as_the_seal_begins_are_kept`, which is expected to fail. **The cost** is that wait. A team that keeps posting holds the seal up until the registrar suspends its chain.

**Why the rest has no fix.** The old gateway answers 200 without telling anybody, so no look at the network shows a block that it has just taken. It deletes that block once the rules of its number change.
A seal would have to stop the tips and leave the rules alone. The registrar's only other means is the rate, and the slowest still lets a block in at once and another after 25 days. Either would fork the chain, which is worse than a block that is reported as `dropped`.
