# Bug 1550: A carried-over idle chain could make no block under rules with messages

**Fixed.** The second test of the operator's tools found it. `/prepare` gave 410, and `lattice submit` failed.

**The cause.** Both read the parent's header to learn its mailbox. A tip whose proof had expired before the carry-over has no header anywhere.

**The fix.** If a final parent's header is absent, a third and one are asked whether the chain has a mailbox, at a height that is proven current and has the chain. If it has none, it never had one.
`/outbox` and `submit --senders` had the same gap.
The absence alone would not do, since a lost proof looks the same. Nor would the genesis's list of carried tips, which the next change drops.

**The test** is `a_chain_whose_tip_has_no_proof_goes_on_under_rules_with_messages`. **The cost** is a relay block's wait where a header is absent.
