# Bug 146: A backup that was copied over a newer disk made young blocks expire

**Fixed.**

**How it showed.** A tester wiped a validator and let it repair. A backup from before the wipe was then copied over its stopped data directory. In one run of three it said 410 of a block that was seconds old.

**The cause.** A deadline is a running time, and the running time begins anew on an empty disk. The backup's segments had the higher numbers, so the start took its running time, which was far ahead.
By that clock everything that the new disk had written was long over, and was deleted. The block survived only if the start happened to replay its ruling.

The fix of [bug 129](bug-129-running-time-jumps.md) chose among the clocks on a disk. No choice is right, since each is wrong for the other's records. It takes no wipe either: a restored backup also starts a second line of running times.

**The fix.** Each start draws a random number for its *run*. A store writes it before the run's first record in each segment. The record that holds the running time also lists the runs that led up to it.
A deadline counts only if its run is in that list. The records of any other run are *adopted*: they get one whole life from when they are first found, and the list notes when that was, so a restart gives them no second one.

That is safe whatever was mixed, since nothing is owed for more than a life from now. The running time, the milestones and the list are one record, so they fit each other. Without that record the running time begins at zero, and all is adopted.
So the rules that guessed it from deadlines are gone.

**The tests.** Three in `sim/tests/durability/running_time.rs` fail without the fix: the tester's case, an archive from before a wipe, and one from before an older backup was restored. `store/runs` has the rule itself.

**What it cost.** The stores of chunks, verdicts and rulings have new versions. A segment has 57 bytes more for each run that writes to it. The record of the running time has up to 17 bytes for each run whose records are still there.
If that record is lost or cannot be read at a start, proofs stay for one more life, as chunks did already.

**What we did not take.** One number for each life of a disk misses the restored backup, which nobody can notice at the time. Renewing everything after any hole in a log would double the disk for a bad sector.

**What is left.** Where both lives have a file of the same name, the copy destroys one. That is [damage](bug-128-mixed-copies.md) or [an old disk](bug-120-forgotten-second-saving.md), and repair makes up for it.
