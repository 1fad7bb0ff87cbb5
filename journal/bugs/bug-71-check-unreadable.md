# Bug 71: `chain check --json` called a file that it could not read invalid

**Fixed.**

**How it showed.** A tester suspected it by reading, and the test confirmed it. A wrong path gave `"valid": false`.

**The cause.** Every error was printed as a verdict.

**The fix.** Both files are read first. If that fails, or the run fails through this machine's fault, it prints no verdict, and exits with 1.

**The test.** `chain_check_gives_no_verdict_on_a_file_that_it_cannot_read` in `cli/tests/one_liar.rs`.

**The cost.** None.
