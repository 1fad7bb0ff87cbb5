# Bug 4541: a standby drops a block of which nothing was stated

**Open, and not tried.** A tester of the queue's fixes found it, too late for a fix.

**How it showed.** After a failover, a team repeated a stored block that reads the time, and posted a child. Both got 200. The block grew too old, and both were dropped for a head that nobody had stated. Their bundles were kept.

**The cause.** Since [4421](bug-4421-a-standby-changes-a-stated-head.md), a block that is taken up counts as having its head stated, and a repeat never clears that.

**To try.** Put whether the head was stated into the envelope, so that a standby knows.

The case `a_standby_keeps_what_states_nothing` is expected to fail.
