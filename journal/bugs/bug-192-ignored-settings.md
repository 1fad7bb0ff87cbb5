---
summary: "A resumed devnet ignored `--retention-ms` and its other settings."
---

# Bug 192: A resumed devnet ignored its settings

**Fixed.**

**How it showed.** A devnet was founded with a retention of 10 s, and resumed with `--retention-ms 86400000`. It said nothing, and a new block got 410 after 30 s.

**The cause.** Resuming compared validators, chains and rules with what it was given, but none of the five settings.

**The fix.** Retention, pace and patience are in the genesis, so other values are refused, with the present ones. `--checkers` and `--threads` are written into each validator's configuration.

**The test.** `a_devnet_that_resumes_ignores_none_of_its_settings` in `cli/tests/devnet.rs`.

**What it cost.** A command line that was accepted and ignored is now an error.

**Who found it.** A tester of the operator's tools, on real processes.
