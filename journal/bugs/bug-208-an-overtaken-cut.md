# Bug 208: a cut of memory that an upgrade overtook got honest validators banned

**Fixed.**

**How it showed.** A tester found it by reading, and a test confirmed it. The registrar cuts a chain's memory, and a validator checks the update and passes it on. The chain's owner gets an upgrade in first, whose module starts with
more memory. The leader then took the cut for a forgery. It left all of that validator's entries out of its block, and ignored its chain updates for 256 heights. The sender's own state still called the cut ready.

**The cause.** A refused module counted as a forgery, but whether new limits fit a chain's modules depends on the state.

**The fix,** in `relay/src/chain_updates/vet.rs`. That is now one of the cheap checks, with a rejection of its own. So the cut is spent: leaders drop it, and the registrar's next update can take its place.
Each module's initial memory is noted when it is hashed, since reading it can take a pass over the module, and the cheap checks come before the signature. The same relay blocks are valid as before.

**The rest of the class,** by reading. A refused module now keeps only a registration out of a block, and that brings its own module and limits. The other forgeries are bad signatures. Of those only approvals are checked against the state,
by a beacon and commitments that are fixed before an honest validator can collect any.

**The test.** `an_upgrade_that_overtakes_a_cut_of_memory_gets_nobody_banned`, in `relay/tests/machine/tenants.rs`, fails without the fix.

**What it cost.** The refusal of such a cut has other words. No format changed.
