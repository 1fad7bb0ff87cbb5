# Bug 1342: a short outage left a repeated post in doubt

**Fixed.** The test of the operator's tools at d3265877 gave the lead, by reading.

**How it showed.** After [the fix of 1013](bug-1013-final-repeat-called-untaken.md), a gateway that had just restarted and had not reached the network gave 500 to a post on an old parent. `examples/producer.py` exits on an error without `Retry-After`, and the checks from outside allow no 500.

**The fix.** Such a post waits up to 20 s for the network, without holding the turn of other posts, and then gets a certain answer. After that it still gets 500, since 503 would say that it is not taken. That 500 now has `Retry-After`.

**The test.** `a_short_outage_leaves_the_repeat_of_a_final_block_in_no_doubt` failed before.

**The cost.** In a long outage such a post's answer takes 20 s.
