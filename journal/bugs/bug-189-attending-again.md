# Bug 189: `lattice ceremony attend`, run again, undid the moves of validators

**Fixed.** It was found by a tester, by reading.

**How it showed.** Operators [edit `genesis.json`](bug-76-moved-validators.md) when a validator moves. Attending again wrote the plan's addresses back without a word, so the next start looked for the mover at its old place.

**The cause.** The command always replaced the file.

**The fix.** A file that has the ceremony's genesis hash is kept, and the command says so. That hash covers everything but the addresses. Any other file is replaced as before.

**The test.** `attending_again_keeps_the_addresses_of_validators_that_have_moved` in `cli/tests/ceremony.rs` fails without the fix.

**What it cost.** To get the plan's addresses back, remove the file first.
