# Bug 3031: a failover can drop queued blocks of a chain with messages

**Fixed.** The act `ethereum_turns` showed it with seed 1, by the rules `no` and `queued`. An outside tester who recorded clients' requests later met it on a mere switch of gateways, with no fault.

A team turned to its second gateway, and prepared its unfinished bodies again. There they took other messages, and each got 200. The first gateway came back, and its blocks became final.
The second signed its queue again on those, with the envelopes that it had. One of these began with a mailbox that its new parent did not leave, so validators refused it, and it ended as `dropped` with its descendants.
Until then the gateway answered 200 to further posts on top of it.

The team prepared them again, which cost 3 s. But no document gave that cause for `dropped`, and the judge expects none without a change of the chain's terms.

**Why it stayed for a while.** We thought that a gateway could not make that envelope again, since its team may have computed a head from the messages. But the envelope says what the team has left to the gateway, and the log has any head that it has stated.

**The fix.** A block whose envelope does not begin with its parent's mailbox no longer fits, and its body is [prepared again](../decisions/gateway/a-post-is-kept.md). The core sees that in the two headers, so it needs no refusal.

**It costs** one more run of the rules and one more file for each such post.

**The tests** are `a_queue_behind_a_twin_with_another_mailbox_is_prepared_again`, and the cases `stated_heads_behind_a_twin`, `twins_with_other_messages` and `behind_a_twin`.
