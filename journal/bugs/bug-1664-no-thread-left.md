# Bug 1664: A validator ended if its host could start no thread

**Fixed.** [Two drills on one host](bug-780-the-long-tier.md) used up its process ids, and 180 of 1,200 validators ended.

**The cause.** Threads that wait for the disk are made as needed, and end after 10 idle seconds. If tokio then has none and cannot start one, it panics. With one, the work waits its turn.

**The fix.** Each of the validator's three runtimes gets an empty job every 5 s, and so keeps one such thread. A stop no longer needs a thread either.

**Not chosen.** If idle threads never ended, each validator could keep 64, and a crowded host would run out sooner.

**The test.** In the case `no_threads`, no validator can start a thread for 40 s. All four ended before.

**After a pause** of over 5 s the idle threads end all the same. So each runtime also has one that is never idle. If the host has no other, the disk's work waits until it has. Validators ended in the case `no_threads_after_a_pause` before.

**A start** cannot do without threads. It panicked, and now ends with a message that names the cause (`no_threads_at_a_start`).

**The cost.** Up to six more threads.
