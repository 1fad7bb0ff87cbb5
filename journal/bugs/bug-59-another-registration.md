# Bug 59: `chain register` exited with 0 though the chain had other terms

**Fixed.**

**How it showed.** A tester of the clients found it on real processes. The upload of a large module was interrupted, and run again with another producer and first head. The first ones stayed.

**The cause.** Only the owner and the rules were compared.

**The fix.** All terms are compared. If a block is final by then, the first head is taken from that block's proof.

**The test.** `a_registration_is_resumed_only_with_the_same_terms` in `cli/tests/clients/exits.rs` failed before. The tester's case holds.

**The cost.** None.
