# Bug 2045: A limit that was ordered during a seal was undone

**Fixed.** The test of the operator's tools at a33eabe7 found it. A chain's bundles were cut to 1,000 bytes after the seal, and one of 5,000 became final in the new network.

**The cause.** For rules without fuel, the folder kept all the former limits. During a seal no rules have fuel.

**The fix.** It works out what the seal alone has made of the memory and the bundle size. Any other value is an order's, and stands.

**The test** is `limits_and_suspensions_that_are_ordered_during_a_seal_stand`. **The cost** is one more member in `terms.json`, for such rules only.
