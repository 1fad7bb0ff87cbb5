# Bug 70: `verify --offences` passed an offence with any height

**Fixed.**

**How it showed.** A tester suspected it by reading, and the test confirmed it. Evidence whose `height` had been changed still passed.

**The cause.** `Offence::verify` never looked at it.

**The fix.** It must be the height of the relay block that holds the dispute's ruling. A finality proof, which may stand in for that of an upheld block, shows only that the dispute
ended no later. With one, only that is checked. The command prints no height.

**The test.** `an_offence_at_another_height_fails` in `cli/tests/verify.rs`.

**The cost.** None.
