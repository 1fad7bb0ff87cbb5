# Bug 177: the payments producer paid twice if it was stopped between saving the ledger and reporting

**Fixed.**

**How it showed.** A developer found it while fixing [bug 176](bug-176-restored-ledger.md). A transfer whose output could not be written failed, and its repeat paid again.
A kill during the ledger's sync, or an error from that sync, would leave the same state.

**The cause.** The ledger moved over the block before the payer was told. A ledger at the chain's tip lets the next transfer through.

**The fix.** The block is kept as final, then reported, and only then does the ledger move. Until then every transfer stops and asks for `sync`. If the ledger cannot be saved after the report, the command warns and succeeds, since the payment is made.

**The test.** `a_transfer_that_could_not_report_its_success_is_not_paid_again`, in `chains/payments/producer/tests/restored.rs`, failed before, also with the fix of bug 176. No test makes the last save fail.

**The cost.** `balance` can lack a transfer that was just reported, until the command has ended, or until `sync` if it warned.

**What no fix can reach.** Saving and exiting cannot be one step. A command that is killed after its report has paid, whatever its exit status. So after any cut-off, run `sync` and look at the balance, as `chains/README.md` says.
