---
summary: "A gateway answered 503 or 429 to the repeat of a queued block, and then made it final."
---

# Bug 200: A gateway said "not taken" to the repeat of a block in its queue

**Fixed.** A tester of the clients found it on real processes.

**How it showed.** A gateway was killed during a post, and came back while two of four validators were paused. The client repeated its post on the same parent, and got 503, which means "not taken".
The block was in the queue, and became final with no further post. A client that then sends the same contents in a new block pays twice.

**The cause.** The gateway looked for the post in its queue only after three things that can turn it away: an unknown tip, a failing disk, and a lack of room for requests.

**The fix,** in `gateway/src/accept.rs`. Every 429 or 503 of a post that names its parent now passes one more look at the queue. If the post repeats the parent's queued child, the answer is that block's status.
It is 500, "taken or not", if the block's file cannot be confirmed, the disk is failing, or the block's number is already final.
If there is no room even to read the bundle, and the parent has a queued child, the answer is 500 as well.

**The tests.** `gateway/tests/gateway/repeats.rs` has the unknown tip and the lack of room for uploads. `posts_get_a_clear_error_while_a_full_disk_holds_up_a_burial` has the failing disk, and [was changed](../reviews/changed-tests.md) for that.
The lack of room for waiting requests takes the same path as that for uploads, and has no test of its own.

**What it cost.** A post that is turned away, and is as long as its parent's queued child, is encoded once to compare them. An overloaded gateway says 500, and not 429, also to a different bundle on such a parent.

**Its limits.** The gateway can only look at its queue. If the first post's block has left it, because it is final or the disk was lost, a repeat during an outage still gets 503.
So a post that got no answer is settled only by an answer other than 429, 500 and 503, and `api.md` now says so.

**A hole in that fix.** A tester saw by reading that it left out the second of [two queued blocks with one number](bug-196-two-files-with-one-number.md). `a_repeat_of_either_of_two_queued_siblings_is_known` failed before that was mended.
