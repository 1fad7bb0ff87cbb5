# Bug 4540: a body becomes final with another time than a repeat has stated

**Open, and not tried.** A tester of the queue's fixes found it, too late for a fix.

**How it showed.** A body was posted with nothing stated, and repeated with that block's `time_ms` and `take`. It grew too old, and became final with a time 12 s later and another head.

**The cause.** The fix of [4421](bug-4421-a-standby-changes-a-stated-head.md) records only a repeat's `head`. A repeated `/prepare` gives the first bundle, whose envelope leaves the rest to the gateway.

**To try.** Record them as the head is recorded.

The case `a_repeats_time_is_kept` is expected to fail.
