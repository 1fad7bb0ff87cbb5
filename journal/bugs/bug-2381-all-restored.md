# Bug 2381: restoring all backups forks the chains silently

**Fixed in part.** It needs old disks on over a third, so no rule can exclude it. The manual said that such a network stops, which was wrong.

**How it showed.** All validators were stopped, backed up and started, and later put back. All voted, and logged no error. Two blocks with the number 1 had proofs, final blocks got 404, and a running gateway's tip went from 29 back to 7.

**The cause.** R11 asks a quorum what a validator has signed, and all had forgotten alike. The gateway had the newer proof, and never compared it with anything.

**The fix** is [R22](../decisions/consensus/halting.md).

**What is left.** While no gateway runs and no disk is newer, the network forks until one returns. After an hour above the lost height, validators cannot judge the proof any more.

**The tests** are in `testing/promises/halt_cases.py`. `all_restored` and `restored_behind_a_gateways_back` fail on aaa20719.
