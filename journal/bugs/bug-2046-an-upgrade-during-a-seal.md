# Bug 2046: An owner could undo a cut of memory during a seal

**Fixed.** The test of the operator's tools at a33eabe7 found it. [The fix of 1844](bug-1844-a-cut-of-memory-stopped-the-seal.md) had brought it.

**The cause.** The order that takes the fuel raises the allowance's memory to that of the present rules. It stayed there, so the owner could upgrade to it for good.

**The fix.** The seal lowers the allowance again at once, by an order that touches no block. `unseal` raises it for its own orders. For an upgrade between the seal's two orders, the new genesis caps the last rules' memory, and suspends a chain whose module then does not fit. The first try capped all new rules, which brought a later cut forward.

**The test** is `limits_and_suspensions_that_are_ordered_during_a_seal_stand`. No test has an upgrade between the two orders. **The cost** is one more order each way, for a chain with a waiting cut of memory.

**Its limit.** An upgrade in the second or so for which the allowance is raised outlasts an `unseal`, which then names that chain as changed.
