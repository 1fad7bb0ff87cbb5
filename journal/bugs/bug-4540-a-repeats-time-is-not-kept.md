# Bug 4540: a body becomes final with another time than a repeat has stated

**Fixed.** A tester of the queue's fixes found it.

**How it showed.** A body was posted with nothing stated, and repeated with that block's `time_ms` and `take`. It grew too old, and became final with a time 12 s later and another head.

**The cause.** The fix of [4421](bug-4421-a-standby-changes-a-stated-head.md) records only a repeat's `head`. A repeated `/prepare` gives the first bundle, whose envelope leaves the rest to the gateway.

**The fix.** A repeat's `time_ms` and `take` are written to the log before its answer, whether it is a `/prepare` or a post of another envelope. They hold until the post is dropped. One kind of record, `Wished`, now has these and a repeat's `head`, which used to be a second copy of the block's record.

**What we did not do.** A repeated `/prepare` could give the first bundle with less leeway, and need no record of its own. But teams use it to get that block's very bytes. And fixing the head in place of the time fails for rules whose head does not depend on the time.

**It costs** the first such repeat one sync. A repeat that states another time than the queued block's gets that block, as before, and fixes its time too.

**The tests** are `a_time_or_take_that_a_repeat_has_stated_is_kept_until_the_post_is_dropped`, and the case `a_repeats_time_is_kept`.
