# Bug 2142: a gateway ended after a pause if its host could start no thread

**Fixed.** Writing the test of [bug 1872](bug-1872-a-gateway-without-threads.md) showed it on a33eabe7.

**The cause** is that of [bug 1664](bug-1664-no-thread-left.md), which was fixed only in validators. After a pause of 10 s the idle threads for the disk end, and tokio panics if it has none and can start none.

**The fix.** A gateway runs the validator's `keep_disk_threads`. If it is left with no free thread, its work waits until the host has one.

**The test** is the case `no_threads_at_a_paused_gateway`, which failed in three runs of three. One pause was not enough in nine, since work reached a thread before it ended.

**The cost.** Up to two more threads.
