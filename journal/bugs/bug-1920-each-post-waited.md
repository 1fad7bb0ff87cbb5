# Bug 1920: In a long outage, each post in doubt waited 20 s

**Fixed.** A review found it by reading. It was the cost of [the fix of 1342](bug-1342-doubt-after-a-restart.md), and would have met every post with a parent after [that of 1013](bug-1013-final-repeat-called-untaken.md).

**The cause.** The 20 s were counted from each post's arrival.

**The fix.** They are also counted from the outage's beginning, or the gateway's start. A post still waits 5 s for a gateway without a tip, so that one which follows a registration is taken.

**The test** is the end of `a_standby_does_not_call_the_repeat_of_a_missed_block_untaken`. It was written with the fix.

**The cost.** None.
