# Bug 2082: after a long pause, a missing mailbox was not counted

**Fixed.** A tester of the fixes found it on real processes. A validator that had been paused for longer than the retention showed `chunks_missing` 0, although it lacked an idle chain's mailbox whose bundle had expired.

**The cause.** Only a run's first state made a tip's mailbox count as missing. A tip that was first seen after any later gap passed for young, and was sought up to an hour later.

**The fix.** If relay time has moved by more than a 48th of the retention, and 8 s, since the last look, every young tip counts as missing until it is kept or replaced.
Relay time also covers a partition and a suspended machine, which the process's own clock would miss.

**The test** is the case `mailbox_after_a_pause`, in the long tier.

**The cost.** After such a gap, or a jump of most clocks, the count can be above 0 for 16 s with nothing at risk. Readiness does not change.
