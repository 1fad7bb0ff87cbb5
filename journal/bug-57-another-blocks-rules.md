# Bug 57: a gateway gave another block's rules

**Fixed.**

**How it showed.** A tester of the clients found it on real processes. Once block 1 was final, `/v1/chains/{name}/rules?number=1` gave block 2's module, with 200.

**The cause.** The gateway raised the number to the first block that is not final.

**The fix.** It answers `stale`, as a validator does.

**The test.** `the_rules_of_a_final_block_are_not_answered_with_those_of_the_next` in `gateway/tests/gateway/answers.rs` failed before. The tester's case holds.

**The cost.** None.
