# Bug 2101: A command believed a stale rejection that it read late

**Fixed.** It was a lead from a reading of `Basis::is_current`, and the gateway's developer reproduced it at a33eabe7 among stand-ins for validators, not on real processes.

**The cause.** A rejection without a version of the terms counts only once no synced validator can still lag behind the order's signing. That time was checked when the answer was read. So after a pause, or on a slow link, the answers of lagging validators counted.

**The fix.** It goes by the time of the request. The client's other use of an age as evidence, in `recency.rs`, did so already.

**The test** is `a_rejection_is_as_old_as_its_request`, which failed before. **The cost** is at most one more sending, 3 s later.
