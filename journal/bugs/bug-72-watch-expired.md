# Bug 72: `watch` waited for ever for a proof that had expired

**Fixed.**

**How it showed.** A tester suspected it by reading, and the test confirmed it. It takes a watch that falls two days behind, as when its machine sleeps.

**The cause.** It looked for an expiry only at its start.

**The fix.** It looks again after every 10 s of waiting, and ends with an error once a third and one say `expired`.

**The test.** `watch_ends_when_the_proof_that_it_waits_for_has_expired` in `cli/tests/one_liar.rs`.

**The cost.** A few requests every 10 s while the chain is idle.
