# Bug 1190: validators that woke late never repeated a lost approval

**Fixed.** The test of the fixes to validators found it.

**How it showed.** As in [1021](bug-1021-lost-approvals.md), a bare quorum lost all packets for 9 s. Its validators also froze for 0.2 s in every four. Chains then stayed stopped, in five runs of five.

**The cause.** The fix of 1021 repeated nothing under overload, and two late wakings in ten seconds count as overload.

**The fix.** A ticket is also repeated 20 s after its last repeat, by the validator's own clock, whatever the load.

**The test** is `a_lasting_overload_makes_repeats_rare_but_does_not_end_them`. It was not run without the fix.

**The cost.** Three small messages from each checker in 20 s, for each block that waits so long.
