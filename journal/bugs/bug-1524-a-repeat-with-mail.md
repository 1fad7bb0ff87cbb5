# Bug 1524: A body that was prepared and posted again got 409

**Fixed.** The test of the clients at a2351c27 found it. A paused gateway prepared the repeat just before it queued the first post, so the two envelopes had different times.

**The fix.** A post with the body of its parent's child is answered with that child, unless it names another head. To have `/prepare` wait for posts would not do, since it can be read from its socket first.

That went too far, and [the fix of 1587](bug-1587-another-envelope.md) narrowed it.

**The test** is in the case `same_body_other_messages`.
