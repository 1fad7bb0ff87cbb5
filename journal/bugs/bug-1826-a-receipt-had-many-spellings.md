# Bug 1826: a receipt passed with added members in its proof

**Fixed.** The test of the clients at 57e10ceb found it. `lattice-payments verify` passed a receipt with an `amount` in its header, or with hex in upper case. What it printed was true.

**The cause.** Only `lattice verify` checked that a proof has one spelling. **The fix:** both now call `parse_exactly`. It costs nothing.

**The test** is in `a_follower_rebuilds_the_state_from_an_archive_and_never_from_one_with_a_gap`.
