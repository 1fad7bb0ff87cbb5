# Bug 1400: A gateway on a backup signs a sibling of a block that it stored under a new key

**Fixed,** but for what the last section lists. [The review of the milder checks](../reviews/milder-checks.md) found it on real processes, by playing `once_dropped` of the act `crowds` as it was before 5d56d9e0.

**How it showed.** A block was stored, and the chain's key was replaced, so the gateway dropped it. Its disk was copied. Under the new key the block was posted and stored again, and all lost power before its inclusion.
On the copy, the gateway then answered 200 to another block on the same parent.

**The cause.** A holder took the second delivery for a replay, and kept the retired key's signature. A gateway takes up no block of a retired key, since it may be a thief's.

**The fix.** Such a delivery counts as new. The chain pays for it, and the holder writes the chunk with the new signature before it votes.
That alone failed while the backers still had the old certificate, since they spread nothing. Now they begin again, and nobody goes by the votes of the first saving.
The gateway cannot cure this alone: its backup looks like an intact disk, which has told its client that the parent is free.

**The tests.** The cases `stored_under_a_new_key` and `joined_under_a_new_key` failed before. `once_dropped` has its first form again.

**The cost.** If a chain has ever retired a key, anybody can replay each of its stored blocks once after a holder's restart, at the price of one of the chain's tokens there. That ends with the block's inclusion.

**Lying backers** could still withhold the new signature. They asked the holders to vote again for the chunk that they had, and put the new header beside those votes.
Version 4 ends that: [an availability vote names the producer's key](../decisions/gateway/votes-name-the-producer.md).

**A standby needed no liar.** Backers answered its hand-in with the first gateway's certificate, and it called the block stored. Then the first key was retired, the standby lost its disk, and a sibling won.
Now only a certificate for a producer's own key makes a block stored, and a backer saves a block once for each key. [The decision](../decisions/gateway/votes-name-the-producer.md#a-saving-for-each-key) has the options.
The cases `stored_by_a_standby` and `stored_only_under_another_key` failed before.

**A try that failed.** At its start, the gateway signed and took up any listed block that it had itself dropped, since that is no thief's. The expected failure then passed.
But a plain restart then took back a parent that it had called free, and `a_dropped_block_does_not_hold_its_gateway_up` failed. That needs no liar, so this was not kept.

## What has no fix

- A block that got 200 and had not left the machine has no trace but the lost disk.
- A block that only a retired key has signed looks the same as a thief's. To wait for it would let a thief stop the chain after the change of key.
- If an old disk has one block queued, and a later disk had its sibling stored, both got 200 and only one can be final.
- A holder that repairs the chunk of a block that is not included gets one signature with it, and a liar may give it the retired key's. It matters only if that befalls every honest holder in the gateway's quorum. This could be fixed, and was not.
