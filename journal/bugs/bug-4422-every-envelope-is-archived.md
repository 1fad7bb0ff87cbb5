# Bug 4422: the archive keeps every replaced envelope for good

**Fixed.** The fix of [4003](bug-4003-an-outage-drops-a-timed-block.md) brought it. Its tester queued 40 blocks that could be only 3 s old, and 4 MB of posts left 35 MB in the archive.

**The cause.** Each of a final post's files was archived, whichever envelope it had.

**The fix.** An envelope that was replaced, and is not the final one, is only deleted. So its first id no longer gives those bytes ([4424](bug-4424-the-first-id-has-no-bundle.md)).

**What remains** is the work. A queue that is longer than its rules' `max_age_ms` is prepared again several times, which took that queue 57 s in place of 21.

**The test** is `only_the_envelope_that_is_final_is_worth_keeping`.
