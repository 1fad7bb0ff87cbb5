# Bug 1589: Once a proof had expired, a post on the old id of the final tip got 409

**Fixed.** The test of the gateway's fixes at 16a10202 found it.

**The cause.** Four places took "no twin was found" for "it has lost": the comparison of two parents, a post on an `expired` parent, and a post or `/prepare` whose body is final on a parent with another id.

**The fix.** The same bundle from the same head is a twin, unless its parent is known to have lost. From another head, a missing proof or header gives 410.
The other three places say 409 only if `fate` proves the loss, and otherwise 410.

**The test** is the case `post_on_an_expired_twin`, which failed before.

**The cost.** A block that has truly lost may get 410 or `expired`, once the evidence is gone.
