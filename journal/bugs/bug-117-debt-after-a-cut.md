# Bug 117: cutting a quota could keep an owner from replacing a stolen key

**Fixed.**

**How it showed.** A tester suspected it from reading, and a test confirmed it. After an upload of 2 MiB the chain's quota was cut. The owner's next order, to replace the producers, would have been refused for 68 minutes.

**The cause.** An owner must wait while its chain owes more than twice its quota. The cut lowered that credit, and left the debt.

**The fix.** A cut forgives the debt that is over the new credit, but no more than the credit fell by. So the owner waits no longer for its next order than it would have.
It is also left no more to spend than before, so cutting its own quota gains it nothing.

**The test.** `cutting_a_quota_neither_blocks_the_owner_nor_lets_it_spend_more` in `relay/machine/tenants` failed before.

**The cost.** A rule of the relay chain has changed. A chain that was forgiven moves ahead of those that still owe more.
