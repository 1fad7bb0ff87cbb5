# Bug 4059: one account closes the Ethereum node's pool

**Fixed.** An outside tester, who tried other projects' bug reports on the Ethereum node, found it. An account without money sent 128 MiB with a fee of zero, and a sponsor used up their nonces by EIP-7702 delegations. Everybody then got "txpool is full", for good.

**The cause.** A final block removed only its senders' transactions, and the search for room looked only at nonces that were still to come.

**The fix.** A final block removes every nonce that it has used, in whichever way.
A flood could also fill the pool again within one block's time, in which room was sought only once, and it pushed out everybody's transactions behind a gap. Now a search that frees its tenth may be repeated, and takes first from the sender with the most that cannot run. A tip behind a gap pushes out nothing that can.

**The cost.** One lookup for each account that a final block has touched.

**The tests** are `pooling::a_nonce_that_a_delegation_has_used_leaves_the_pool` and `pooling::a_flood_that_pays_nothing_pushes_out_only_itself`.
