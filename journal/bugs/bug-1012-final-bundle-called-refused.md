# Bug 1012: A bundle that is final is called refused or expired

**Fixed.** The test of the clients at 17f47d9e found it. A gateway died with a stored block, the rules were upgraded, and the post was repeated at a standby. One of the two gateways then said `refused`, of a bundle that was final on that parent. With another `cpu_ms` it said `expired`.

**The cause.** A loser was spared only if it differed in time or parts, and the gateway made even that `expired`.

**The fix.** `are_same` in `twins.rs` says that the same bundle on the same parent is one block. Such a winner is the loser's twin, so posts and reads answer with it, and with `replaces`. Twins of different epochs may differ in their rules too. Nothing else was tried.

**The cost.** After a change of validators, a true loser of the winner's size and of other rules is `expired`, and not `refused`.

**The tests.** `a_block_is_not_refused_for_being_final_with_another_stated_time` has the case of other rules.
