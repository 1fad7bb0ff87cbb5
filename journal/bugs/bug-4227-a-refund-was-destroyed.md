# Bug 4227: a refund to a full account was destroyed

**Fixed.** An outside tester of the clients found it. With over 2⁶⁴ - 1 coins among partners, a payer's account filled up before its refund came. `receive` took the refund, and the coins were gone.

**The cause.** No message may make a block invalid, so the rules pass over a refund that does not fit.

**The fix.** `Ledger::reception` takes a sender's messages only up to such a refund. It waits in the inbox until its account has room, and `receive` says so once nothing else is left.

**Why not in the rules.** A ledger replays old blocks with the same code, and registered chains keep their module, so new rules would have helped no existing chain. `init` cannot see the partners' funds. A producer that does without our library can still take such a refund.

**The cost.** That partner's later messages wait too. The producer settles each message once more.

The test is `a_refund_waits_until_its_account_has_room`.
