# Bug 1705: One owner's repeated orders hold up `change sign`

**Open.** It is the cost of the fix of bug 1016, and was found by reading. The signing needs a snapshot with every owner's last order, and the first release cannot refuse orders.

**Two ways were weighed, and neither was built.**

- To accept a snapshot that lacks later orders brings back 1016: a revoked key returns, by the choice of whoever supplies the data. A wait is the smaller harm.
- To sign each chain's present producers, rates and sequence beside the snapshot would end the wait. It changes `carry-over.json`, and operators could no longer verify those terms against the old relay chain's certificate.

The registrar is told who the owner is, and can `unseal`. **The test** is `one_owners_orders_do_not_hold_up_the_signing`, which is expected to fail.
