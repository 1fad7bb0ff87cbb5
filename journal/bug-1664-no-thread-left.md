# Bug 1664: A validator ended if its host could start no thread

**Fixed.** [Two drills on one host](bug-780-the-long-tier.md) used up its process ids, and 180 of 1,200 validators ended.

**The cause.** Threads that wait for the disk are made as needed, and end after 10 idle seconds. If tokio then has none and cannot start one, it panics. With one, the work waits its turn.

**The fix.** Each of the validator's three runtimes gets an empty job every 5 s, and so keeps one such thread. A stop no longer needs a thread either.

**Not chosen.** If idle threads never ended, each validator could keep 64, and a crowded host would run out sooner.

**The test.** In the case `no_threads`, no validator can start a thread for 40 s. All four ended before.

**The cost.** Up to three more idle threads.

**Its limit.** A start needs threads. A validator that is paused for over 5 s can lose its idle ones, and so can still end if its host has none just then.
