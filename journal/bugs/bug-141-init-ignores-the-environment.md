# Bug 141: `lattice init` founded another directory than the validator used

**Fixed.**

**How it showed.** A tester of the operator's tools saw it by reading. With `LATTICE_DATA` set, `init` founded `HOME/data`, and the validator started on the other, empty directory, so it was fenced.
A network whose founders all did that could not start.

**The cause.** Only the commands that read the configuration looked at the variable.

**The fix.** `init` takes it as the default of `--data`.

**The test.** `init_founds_the_directory_that_the_validator_will_use` in `cli/tests/watching.rs` fails without the fix.

**What it cost.** Nothing.
