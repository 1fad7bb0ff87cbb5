# Bug 1872: A gateway whose host had no thread ended at a change of validators

**Fixed.** The test of the fixes to hosts found it on real processes.

**The cause.** Each epoch starts a thread that measures the disk, and panicked if it could not.

**The fix.** It goes without the two metrics of the disk for that epoch.

**The test** is the case `no_threads_at_a_gateway`. The gateway of 17f47d9e panics in it.
