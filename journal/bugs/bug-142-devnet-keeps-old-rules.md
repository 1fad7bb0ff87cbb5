# Bug 142: A resumed devnet ran other rules than it was given

**Fixed.**

**How it showed.** A tester of the operator's tools saw it by reading. A team that changed its rules and ran the same `lattice devnet --chain` again had its blocks judged by the old rules, without a word.

**The cause.** A resumed devnet compared only the chains' names with its genesis.

**The fix.** It compares the modules too, and says what to do if they differ.

**The test.** `a_devnet_does_not_resume_with_other_rules_than_it_is_given` in `cli/tests/devnet.rs` fails without the fix.

**What it cost.** After an upgrade, the devnet must be resumed without `--chain`, or with the first rules.
