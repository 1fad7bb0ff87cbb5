# Bug 88: repair waits a day for a badly encoded block

**Fixed.** Nothing was lost and no answer was wrong, but the operator waited.

**How it showed.** In the test of [bug 79](bug-79-badly-encoded-ruling.md). The disks of seven validators are replaced in turn, within a day of a block that was found to be badly encoded.
At the fifth, `chunks_missing` stays above 0 until the block's day is over. An operator who waits for 0 cannot go on to the next disk.

**The cause.** No chunk of such a block can be restored. The first four new disks rebuild it, see the bad encoding, and give their chunks up. The fifth finds too few chunks to see that.
The ruling says only "invalid", so the block looks like any saved one whose holders withhold it.

**The fix.** Repair gives up a dropped block once more validators deny it than any saved block allows, as it does with a block that has no ruling. A block that can be rebuilt is never denied by so many.

**The test.** `replacing_disks_in_turn_does_not_wait_for_a_badly_encoded_block`, in `sim/tests/durability/evidence.rs`, was expected to fail, and now passes unchanged.

**What it cost.** Nothing. Liars who keep silent about such a block can still make repair wait, as in [bug 90](bug-90-doubt-for-a-day.md).

**Who found it.** The developer who tested bug 79.
