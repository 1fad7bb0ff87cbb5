# Bug 4441: a restart just after a rollback loses a payment that had a receipt

**Fixed.** A tester of the fixes for [bug 4060](bug-4060-a-rollback-drops-a-transaction.md) and [bug 4360](bug-4360-a-restart-forgets-transactions.md) found it. A funding and the payment from it were rolled back, and the node was killed before its next block. Only the funding ran again.

**The cause.** A start asked each stored transaction for its money, and the journal lacked their order in the lost blocks.

**The fix.** It does not ask, and a rollback writes that order down. That costs 34 bytes for each transaction that is rolled back or pending.

**The test** is `pooling::a_rollbacks_order_outlives_restarts`.
