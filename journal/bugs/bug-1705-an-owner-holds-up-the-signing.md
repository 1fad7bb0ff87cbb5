# Bug 1705: One owner's repeated orders hold up `change sign`

**Fixed.** It was the cost of the fix of bug 1016, and was found by reading. The signing needed a snapshot with every owner's last order, and the first release cannot refuse orders.

**Two ways were weighed, and neither was built.**

- To accept a snapshot that lacks later orders brings back 1016: a revoked key returns, by the choice of whoever supplies the data. A wait is the smaller harm.
- To sign each chain's present producers, rates and sequence beside the snapshot would end the wait. It changes `carry-over.json`, and operators could no longer verify those terms against the old relay chain's certificate.

**The fix.** The command notes the sequence number that an owner has reached in the running network, and waits for a snapshot that has it. It does so twice for each owner, and no more.
So every order from before the command is carried, whoever supplies the data. A later one is left out only if its owner has overtaken two snapshots already. That is the race which an order just after the signing always had, and `sign` and `accept` both name those owners.

**The test** is `one_owners_orders_do_not_hold_up_the_signing`, which failed before. **The cost:** each hostile owner can still delay the signing by two snapshots.
