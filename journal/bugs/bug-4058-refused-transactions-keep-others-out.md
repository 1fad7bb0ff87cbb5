# Bug 4058: transactions that the relay refuses keep out all others

**Fixed.** An outside tester, who tried other projects' bug reports on the Ethereum node, found it. Sixty senders each sent the transaction of [bug 4057](bug-4057-new-code-is-missing-from-the-witness.md). A stranger's transfer was in no block after a minute.

**The cause.** The search for a culprit let in only suspects, and forgot the untried half. So each culprit began it anew.

**The fix.** With [one EVM](../decisions/rules/one-evm-runs-blocks.md), only a block that the budget has misjudged can be refused. The search remains for that. It keeps every half, and every other block is for those under no suspicion. A refused block does not use the chain's interval.

The same kind was in the budget: senders could bid tips that they never paid on transactions that were too costly, and keep other large ones out. After the first such one in a block, those that might be too costly now go by their arrival.
One that is too costly is also just forgotten, where the block was run again.

**The cost.** During a search, each trial that passes takes one interval from the others. Whoever was in the refused block waits for the search, about two intervals for each culprit there.

**The tests** are `inquiry::tests::many_culprits_keep_nobody_else_waiting`, `blocks::tips_that_are_never_paid_keep_no_large_transaction_out` and `blocks::a_transaction_that_is_too_costly_leaves_no_trace`.
