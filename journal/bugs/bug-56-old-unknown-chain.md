# Bug 56: a gateway said `unknown-chain` of a chain that exists

**Fixed.**

**How it showed.** A tester of the clients found it on real processes. The gateway was started before the registration, and then lost its quorum. Every post got 404 until the outage ended.

**The cause.** The denial was kept in place of the terms, and only a complete start replaced it.

**The fix.** No denial is kept. A post that finds no terms asks the network itself, and gets 503 unless a third and one deny the chain then.

**The test.** `a_chain_that_was_unknown_is_not_denied_during_a_later_outage` in `gateway/tests/gateway/answers.rs` failed before. The tester's case holds.

**The cost.** A post to a gateway that is starting may take 2 s longer to get its 503.
