# Bug 1180: a dropped block's child was called final

**Fixed.** The test of the gateway's fixes at 55d2f5e1 found it.

**How it showed.** A queue of "pay Bob" and "tick" was dropped, and "pay Carol" and "tick" were posted. The first tick was then called final.

**The cause.** [The fix of 1161](bug-1161-a-twins-children.md) took the same bundle at one number for a twin, unless its parent was dead. A dropped parent is not.

**The fix.** A different parent must have a final twin itself. Where the gateway does not know the parent, or the number of validators has changed, the parents' heads must be equal.

That fix had also made the status of a dropped block wait for the network, which an older test caught. The search for its twin now gets two seconds.

**The test** is `the_same_bundle_after_a_dropped_parents_rival_is_no_twin`. It was not run without the fix.

**The cost.** One proof for each replaced ancestor. If one of those has expired, the block stays `expired` or `dropped`.
