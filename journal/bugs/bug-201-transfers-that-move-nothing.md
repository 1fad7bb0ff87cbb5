---
summary: "The payments producer named the wrong one of two transfers to oneself as final."
---

# Bug 201: The payments producer called a transfer final that was never handed in

**Fixed.** A tester of the clients found it on real processes.

**How it showed.** Transfers of 5 and of 7 to oneself were written with `--out`, and only the first was handed in. `sync` said that the transfer of 7 was final, and kept that block for good. The balances were right.

**The cause.** The producer knows the blocks on its disk by the heads that they leave. A transfer to oneself, or of nothing, only raises the payer's nonce, so all of those leave the same head.

**The fix,** in `chains/payments/producer/src/main.rs`. `transfer` makes no such block. Any other transfer changes two balances, so its head tells it from the rest.

**The test.** `no_block_is_made_that_moves_nothing` in the producer's `tests/command.rs`.

**What it cost.** The command can no longer make those transfers. The rules still allow them, and `sync` fetches one that another producer has made.

**What was not tried.** Asking the network which block is final would not do after a day, when only the producer's disk has the bundle.
