# Bug 57: a gateway gave another block's rules

**Fixed.**

**How it showed.** A tester of the clients found it on real processes. Once block 1 was final, `/v1/chains/{name}/rules?number=1` gave block 2's module, with 200.

**The cause.** The gateway raised the number to the first block that is not final.

**The fix.** It answers `stale`, as a validator does.

**The test.** `the_rules_of_a_final_block_are_not_answered_with_those_of_the_next` in `gateway/tests/gateway/answers.rs` failed before. The tester's case holds.

**The cost.** None.

## With no number

A second reader suspected this, and a test showed it. Asked for no number, the gateway picks the next block, and then asks validators for its rules. If that block became final in between, it passed on their `stale`,
and after an upgrade their `wrong-rules`. Both say "do not try again", of a number that the client never named.

It now answers 503 `unavailable`. The test is `the_next_blocks_rules_are_not_denied_because_the_chain_moves_on`, in the same file.
