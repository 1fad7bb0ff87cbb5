# Bug 3031: a failover can drop queued blocks of a chain with messages

**Open.** The act `ethereum_turns` showed it with seed 1, by the rules `no` and `queued`. The case `behind_a_twin` repeats it. Nothing is lost if the team keeps its bundles, as it is told to.

A team turned to its second gateway, and prepared its unfinished bodies again. There they took other messages, and each got 200. The first gateway came back, and its blocks became final.
The second signed its queue again on those, with the envelopes that it had. One of these began with a mailbox that its new parent did not leave, so validators refused it, and it ended as `dropped` with its descendants.
Until then the gateway answered 200 to further posts on top of it.

The team prepared them again, which cost 3 s. But no document gave that cause for `dropped`, and the judge expects none without a change of the chain's terms.

**Why it stays.** The messages that a block takes are part of what its rules run on, and its team has computed its head from them. So a gateway cannot make that envelope again by itself.
The documents now name this cause. The judge is unchanged, so an act that meets it fails.
