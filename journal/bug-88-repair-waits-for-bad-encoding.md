# Bug 88: repair waits a day for a badly encoded block

**Open.** Nothing is lost and no answer is wrong, but the operator waits.

**How it showed.** In the test of [bug 79](bug-79-badly-encoded-ruling.md). The disks of seven validators are replaced in turn, within a day of a block that was found to be badly encoded.
At the fifth, `chunks_missing` stays above 0 until the block's day is over. An operator who waits for 0 cannot go on to the next disk.

**The cause.** No chunk of such a block can be restored. The first four new disks rebuild it, see the bad encoding, and give their chunks up. The fifth finds too few chunks to see that.
The ruling says only "invalid", so the block looks like any saved one whose holders withhold it.

**What could be done.** No fix has been tried. Repair could give an invalid block up once enough validators deny it. That needs care, since most invalid blocks can be rebuilt, and are owed for their day like any other.

**The test.** `replacing_disks_in_turn_does_not_wait_for_a_badly_encoded_block`, in `sim/tests/durability/evidence.rs`, is expected to fail.

**Who found it.** The developer who tested bug 79.
