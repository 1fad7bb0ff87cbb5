# Bug 1011: `sync` called a transfer final that was never made

**Fixed.** The test of messages and payments at 17f47d9e found it, on real processes.

**How it showed.** A payment of 100 to another chain was interrupted, and one of 100 to a second payee was turned away. `sync` named the second as final.

**The cause.** Such a payment only debits its payer, and blocks on disk were known by their heads.

**The options.** A hash of the payments in the head would change the rules of running chains. A hash in the file's name alone would not help against a second producer.

**The fix.** On a chain with partners, a file's name also has its body's hash. `sync` calls a body final only if the final header has that hash, and fetches it otherwise. If the network no longer has it, any body with the same head still moves the ledger. `sync` then says that it cannot tell the payee, and keeps those bodies apart from the final ones. A wrong body that an earlier version has put into `.final` stays there.

**The cost.** One request for each block that `sync` passes. The library's `Gateway::news` now gives `News`, for `Store::follow`.

**The test.** The case `wrong_payee`, which fails on 17f47d9e.
