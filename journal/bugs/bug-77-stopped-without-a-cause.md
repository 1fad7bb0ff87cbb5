# Bug 77: a full disk sometimes ended with "the validator's runtime stopped"

**Fixed.** The last message names the disk's error.

**How it showed.** The tester of the operator's procedures saw it now and then on real processes. The cause was then only in the log.

**The cause.** A failed write reaches the follower, which ends with that error. Ending closes its channel to the driver, which ended too, with the vague error. The validator reported whichever result came first,
and the driver has a thread of its own. This was found by reading: 28 stops of real validators on full disks, before the fix, all named the disk.

**The fix.** The driver ends without an error when the follower is gone, and `reason` in `validator/src/start.rs` then waits for the follower's result.

**The test.** `the_followers_cause_is_given_although_the_driver_ends_first` forces that order, and fails if the first result is taken. The simulator cannot show the race, since it has one thread.

**The cost.** None.
