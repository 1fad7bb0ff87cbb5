# Bug 303: A fifth upgrade drops a block that is still queued

**Open.** A chain keeps four sets of [outgoing rules](bug-217-an-upgrade-drops-a-block.md). A fifth order that overtakes one queued block succeeds without a word, and the block is `dropped`, although `chain upgrade --help` says that none is. The poster is told, and can post it again. It was seen on real processes.

The state must stay bounded, so a larger number only moves the fault. Refusing the fifth order would stop an idle chain's owner, since the relay chain cannot see that the queue is empty.

**The test.** `a_fifth_upgrade_drops_no_queued_block`.
