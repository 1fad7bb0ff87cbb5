# Bug 1722: The state's root leaves out a field that a rule reads

**Fixed.** The rest was only in version 2, which [no longer runs](../decisions/epochs-and-versions/one-version.md). The test of version 3's rules found it by reading. It was not shown on real processes.

Outgoing rules have a stamp. Version 2 lets an order pass by it, and version 3 ends outgoing rules by it. Only the root vouches for a snapshot, so a liar could hand out other stamps, and its victim would later compute another state.

**The fix.** Version 3's stamps are at least 2⁶², and all such stamps count in the root. It costs nothing. Version 2's root cannot change.

Under version 2 the stamps also enter an adoption's opening and a closing's leaves. So a victim was split off at the next change of validators too.

**The fix for version 2** has two parts, in `consensus/src/import/stamps.rs` and `finality.rs`.

1. After a jump, a validator asks all peers for their stamps until over a third agree on each chain's, and mends its own. Stamps never change while their chain's digest stays, so the heights need not match. It vouches for none that it doubts.
2. If a final block does not fit a state with such stamps, it takes another snapshot, where it used to stop.

| also weighed | why not |
|---|---|
| Compare whole snapshots of a third and one | It needs no new answer, but up to 334 downloads of 1 GiB. |
| Wait for the check before the jump | Programs of version 2 give no stamps, and a busy chain's digest has moved on. |
| Ask after every restart too | A restarted victim and the liars would be over a third, and each restart would make another victim. |
| A new kind of message | Old programs could not read it. They read a request for a piece that no snapshot has, and answer that they have none. |

**What is left.** If too few upgraded peers answer before the victim restarts, it still votes against that one block. With a third silent besides, the block waits.

**The tests** are `a_stamp_counts_in_the_root_under_version_3`, and those of `consensus/tests/consensus/stamps.rs`, whose last is expected to fail.

**The cost.** A jump asks every peer once more. While such stamps exist, a validator whose software really differs jumps again and again, and only `lattice_log_root_mismatches_total` and its log show that.
