---
summary: "After a change had lowered the cap on bundles, larger final blocks were never repaired."
---

# Bug 1005: Final blocks over a lowered cap were never repaired

**Fixed.** The test of the operator's tools at 17f47d9e found it. A new disk stayed above 0 for good, and answered 503 for a final block.

**The cause.** A chain's rules from before a change may allow larger bundles than the new epoch's cap. A peer's record of such a block was taken for a forgery.

**The fix.** A record is bounded by the protocol's largest bundle, which is also what the budget of rebuilds goes by. Nothing else was tried.

**The test** is `a_record_is_genuine_although_a_change_has_lowered_the_cap_under_its_bundle`.

**What is left.** A change and a carry-over still hold only a chain's newest allowance against the new caps, from which the memory budget is made.
