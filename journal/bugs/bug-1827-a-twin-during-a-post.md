# Bug 1827: A post got 409 if its bundle became final behind a twin meanwhile

**Fixed.** The test of the clients at 57e10ceb found it, in 4 of 64 rounds in which two gateways got the same bundles with different `cpu_ms`.

**The cause.** The parent's twin became final after the parent was looked up. The final child then had another parent, which passed for a fork.

**The fix.** If that child has the post's body, [only a proven loss gives 409](bug-1589-an-expired-twin.md). If the parent's twin is final, a post is decided again, and `/prepare` gives 503. That costs half a second.

**The test** is the case `twins_in_a_race`, which meets the race only by chance.
