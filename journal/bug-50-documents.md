# Bug 50: documents said what was false, or promised less after a failure

**Fixed in part.**

**What is done.** The README has the one list of [known issues](../README.md#known-issues). Statements that a fix made true stand, and those that an open bug makes false now say so.

**What is left.** The promises that were weakened after a failure come back only with the fixes of bugs 12, 36 and 38 to 46. The figures are older than this round's fixes.
The patch that switches each mechanism off no longer applies, and the newest mechanisms have no switch.

**The test.** `the_switches_of_the_mechanisms_still_find_their_lines` in `sim/experiments` is expected to fail.

**Who found it.** The review of commit 5a09828.
