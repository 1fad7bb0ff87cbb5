# Bug 79: replacing disks in turn might lose the ruling on a badly encoded block

**Fixed.** The fix of [bug 5](bug-05-lost-proofs.md) had cured it before it was tested.

**How it showed.** By reading, to the tester of the operator's procedures. A ruling on an invalid block came back only with its chunk, and no chunk of a badly encoded block can be restored.

**Why it no longer happens.** Such rulings are now numbered, and repair fetches them whether or not it gets a chunk.

**The test.** `replacing_disks_in_turn_keeps_the_ruling_on_a_badly_encoded_block`, in `sim/tests/durability/evidence.rs`. Each of seven new disks has the ruling when it reports that it is done.

**A wait that the test showed** is [bug 88](bug-88-repair-waits-for-bad-encoding.md). The first four new disks rebuild the block, see the bad encoding, and give their chunks up. The fifth finds too few chunks to see it. To that
validator the block looks like any saved one whose holders withhold it, so `chunks_missing` stays above 0 until the block's day is over. Nothing is lost, but the operator waits.
Repair could give an invalid block up once enough validators deny it. That was not done, since most invalid blocks can be rebuilt and are owed for their day like any other.
