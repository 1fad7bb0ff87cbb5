# Bug 4420: a pause of the gateway drops a block that it is preparing again

**Fixed.** A tester of the fix of [4003](bug-4003-an-outage-drops-a-timed-block.md) paused a gateway for longer than the block's `max_age_ms`, while it ran the rules for the new envelope.

**The cause.** The gateway then found its own new envelope too old, and took that for the end of the post.

**The fix.** The age of a time that it has just chosen is left to the validators. Their refusal brings the next try, and counts among the 16. That costs one needless hand-in.

**The test** is `only_a_time_that_is_kept_can_be_found_too_old_here`. It checks the decision, and pauses nothing.
