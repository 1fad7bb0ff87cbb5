# Bug 303: A fifth upgrade drops a block that is still queued

**Fixed.** A chain keeps four sets of [outgoing rules](bug-217-an-upgrade-drops-a-block.md). A fifth order that overtakes one queued block succeeded without a word, and the block was `dropped`, although `chain upgrade --help` said that none is. So did one for which the quota had no room. It was seen on real processes.

The state must stay bounded, so a larger number only moves the fault. Refusing the fifth order would stop an idle chain's owner, since the relay chain cannot see that the queue is empty.

**The fix.** Such an order now waits, and `lattice chain upgrade` waits with it, so scripts keep working. A gateway signs only under the newest rules that it knows, and hands in what it has. So once a chain has included nothing for a minute beyond its interval, its queue is empty, or its gateway is cut off. That last case remains under version 2.

| also considered | what is wrong with it |
|---|---|
| Refuse until the owner gives `--from` | Five upgrades of an idle chain would break a script that works with d7b9d78. |
| The gateway signs the block again under the new rules | They may give another head, and the client holds the old id. |
| One time for the whole chain | After the first wait, every further upgrade would wait again. |

**The tests.** `a_fifth_upgrade_drops_no_queued_block` and the two after it. Its first form demanded that the fifth order succeed at once, which no bounded state can allow.

## Version 3

Three ways were left to drop a block that had got 200: the quiet minute, which also ran during a trial or a suspension, lower limits, and a lower quota.
Each took the absence of a block for evidence that none was queued. From [version 3](../decisions/epochs-and-versions/switching-on-a-rule.md) on, only a block under later rules ends outgoing ones, or an order that names a block.

| option | |
|---|---|
| Stop the minute during trials and suspensions, or make it a day | It leaves the gateway that is cut off. |
| Keep an evicted module's hash | Nobody could run the block. |
| **Wait without a clock** | Chosen. The objection above was to five upgrades of an idle chain, so there is now room for 16. A set without a module of its own takes 76 bytes. |

Lower limits spare the queue as higher ones do. A cut can then need room, so the registrar has 16 more sets, which an owner cannot fill.
A lower quota evicts nothing, and the modules count against the network's room until they end, like those in force.
A part of a module names no block, so its owner makes room first, by an upgrade to the present rules that does. The command [must not do that unasked](bug-1570-a-rejected-upgrade-dropped-a-queue.md).

**The tests** are in `relay/tests/machine/queues.rs`, and the case `spared_queue`. `every_order` now demands that four more orders drop nothing. The six tests of the old rule play version 2.

**The cost.** A hostile producer can put a default cut off by 48 more blocks. With the default quota, the third upgrade of a large module with no block between needs `--from`.

**What is left.** A cut of `--cpu-ms` acts at once, and drops a queued block that is too slow for it. Time is what the registrar shares out, and no header names it with its rules.
To spare a queue, an idle chain would have to keep its old time reserved for good, and the registrar could never take it back. The case `cut_time_spares_a_queue` is expected to fail.

## In version 4

The sets of outgoing rules gave way to [plain terms](../decisions/rules/terms-and-next.md), whose hash covers the time too. The cases are `faster_chain_keeps_queue`, `cut_time_spares_a_queue` and `overwritten_upgrade`.
