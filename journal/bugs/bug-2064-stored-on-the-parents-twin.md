# Bug 2064: A body that was stored on its parent's twin still got `wrong-parent`

**Fixed.** The test of the fixes at 3653f910 found it. The parent was queued at two gateways in two envelopes, each with another child.

**The cause.** [The fix of 2020](bug-2020-refused-for-a-queued-rival.md) sought the body only on the very parent that was named.

**The fix.** Until that parent is included, the body on any parent at that number leaves the answer in doubt. The cost is a 500 or 503 until then, also if that other parent is no twin.

**The test** is the case `stored_on_the_parents_twin`, which failed before.
