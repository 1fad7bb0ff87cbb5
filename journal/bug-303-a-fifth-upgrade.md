# Bug 303: A fifth upgrade drops a block that is still queued

**Fixed.** A chain keeps four sets of [outgoing rules](bug-217-an-upgrade-drops-a-block.md). A fifth order that overtakes one queued block succeeded without a word, and the block was `dropped`, although `chain upgrade --help` said that none is. So did one for which the quota had no room. It was seen on real processes.

The state must stay bounded, so a larger number only moves the fault. Refusing the fifth order would stop an idle chain's owner, since the relay chain cannot see that the queue is empty.

**The fix.** Such an order now waits, and `lattice chain upgrade` waits with it, so scripts keep working. A gateway signs only under the newest rules that it knows, and hands in what it has. So once a chain has included nothing for a minute beyond its interval, its queue is empty, or its gateway is cut off. That last case remains, and is a stated limit.

| also considered | what is wrong with it |
|---|---|
| Refuse until the owner gives `--from` | Five upgrades of an idle chain would break a script that works with d7b9d78. |
| The gateway signs the block again under the new rules | They may give another head, and the client holds the old id. |
| One time for the whole chain | After the first wait, every further upgrade would wait again. |

**The tests.** `a_fifth_upgrade_drops_no_queued_block` and the two after it. Its first form demanded that the fifth order succeed at once, which no bounded state can allow.
