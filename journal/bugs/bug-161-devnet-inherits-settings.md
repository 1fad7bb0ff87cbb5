# Bug 161: `lattice devnet` failed if `LATTICE_DATA` was set

**Fixed.**

**How it showed.** A tester's devnet ended with "another process is using the data directory".

**The cause.** Its validators inherited the environment, which overrides their files. All then had the same directory, which was meant for a real validator. The variables for the genesis, the keys and the two addresses did the like.

**The fix.** Devnets and drills start their validators without those five variables.

**The test.** `a_devnets_validators_ignore_the_settings_that_the_environment_has_for_another` in `cli/tests/devnet.rs`. The old program fails the same command with `LATTICE_DATA` set.

**The cost.** None.
