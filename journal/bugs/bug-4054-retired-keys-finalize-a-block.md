# Bug 4054: the Ethereum node calls a block final on retired keys

**Fixed.** A tester of the Ethereum node under faults found it. A follower had verified a proof of epoch 2. A lying gateway then gave it a proof of the next block from epoch 1's keys, and it showed a payment that never happened as `finalized`.

**The cause.** Each proof was checked against the genesis of the node's start, and nothing was remembered.

**The fix.** The node keeps the newest epoch whose word it has verified, in its log of blocks. A proof counts only if it, or its anchor, is of that epoch or of one whose links pass through it.
The number alone would not do: the retired keys can sign a rival successor, and give it any number. So the hash is kept too.

**The cost.** One small write for each change of validators. Blocks of an earlier epoch are then taken by [parent links](bug-4063-a-new-node-never-takes-block-1.md).
A node cannot know of a change that its gateway hides from the start, and a folder from an earlier release has no epoch until its next proof. So give it the newest genesis.

**The test** is `gateways::keys_that_it_has_seen_retire_prove_nothing_also_after_a_restart`.
