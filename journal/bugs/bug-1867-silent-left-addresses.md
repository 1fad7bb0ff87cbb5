# Bug 1867: Silent left addresses kept a command in a closed epoch

**Fixed.** The test of the fixes for moves and restores at ec8f8d49 found it.

Three silent addresses could hold all three requests of the search for moves. The look at whether the epoch had closed also ran beside that search, and its timeout counted as no.

**The fix.** Three more validators are asked every quarter of a second until one answers, and the look is repeated if it failed and moves were found. That costs up to twelve more requests in an outage.

**The test** is the case `silent_left_addresses`. It shows the bug only by chance, and passed its one run before the fix. The finder's script then failed 1 of 16 commands, and none afterwards.
