# Bug 1824: A restarted gateway forgot that its burst was spent

**Fixed.** The test of the clients at 57e10ceb found it. After a burst of 32 and a restart, the gateway took 37 blocks, and the last waited 104 s.

**The cause.** A start with an empty queue took the burst for whole. [Bug 1585](bug-1585-heavy-blocks-and-the-burst.md) has the fix, its test and its cost.
