# Bug 4060: a rollback drops a valid transaction that had a receipt

**Fixed.** A tester of the Ethereum node under faults found it. One block funded an account, and in the next that account paid, with a higher tip. After a failover both were rolled back. The payment was tried first, and dropped for lack of money.

**The cause.** Transactions went by tip alone, and the first failure dropped one.

**The fix.** Those that have been in a block go first, in the order that they had. That also keeps a call behind the approval that it needs.
One that fails is kept for as long as an earlier one of those still waits, as when the funding finds no room in the block. A full pool never pushes them out.

**The cost.** For a block or two after a rollback, a new transaction cannot buy its way to the front.

**The tests** are `pooling::after_a_rollback_transactions_run_in_their_old_order` and `pooling::a_payment_waits_for_as_long_as_its_funding_does`.
