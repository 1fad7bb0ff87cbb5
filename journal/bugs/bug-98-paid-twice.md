# Bug 98: the payments producer paid twice after a transfer was cut off

**Fixed.**

**How it showed.** A tester of the clients followed `chains/README.md` on real processes. A transfer was killed while its block waited at the gateway. `sync` said nothing, and the payee had 0.
The payer paid again a little later, and the payee had 60.

**The cause.** `transfer` first caught up with the chain, in silence. If the earlier block had become final by then, it signed the next nonce.

**The fix.** A transfer stops if a block that this ledger had written down has become final unseen. It leaves the ledger as it is, so a script that retries for ever pays nothing either. Only `sync` moves past such a block, and says so.
`sync` also names each written-down transfer that can still follow the ledger. A repeat while the first is undecided has the same parent and nonce, so at most one of them is final.

**The tests.** `a_transfer_that_became_final_unseen_is_not_paid_again` and `sync_names_a_transfer_that_may_still_become_final`, in `chains/payments/producer/tests/cut_off.rs`, failed before.
The test of a producer that is killed twice demanded the second payment without a `sync`. It now has one after each kill, and checks the head and the balance both times.

**The cost.** One more command after a cut-off. `sync` cannot tell whether a written-down block was handed in or refused, so it names those too, until another block is final.
