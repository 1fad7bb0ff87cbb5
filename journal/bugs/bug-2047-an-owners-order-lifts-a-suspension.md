# Bug 2047: An owner's order made a carry-over lift a suspension

**Fixed.** The test of the operator's tools at a33eabe7 found it. The registrar suspended a sealed chain, its owner lowered the burst, and the chain made blocks in the new network.

**The cause.** A second suspension shows only in the registrar's sequence. A new allowance was taken to explain one step of that, although it was the owner's.

**The fix.** It explains one only if the owner has given no order since the last look. `change sign` now names the chains that stay suspended.

**The test** is `limits_and_suspensions_that_are_ordered_during_a_seal_stand`. **The cost** is that a chain stays suspended in doubt, as when both the registrar and the owner have changed it during the seal.
