# Bug 1150: a dropped block undoes an upgrade

**Open.** The test of the core at d3265877 found it. The fix changes a rule of the relay chain, and [nothing can switch one on yet](switching-on-a-rule.md).

## How it showed

A slow block, backed by two liars of seven, was pending with two children. `chain upgrade` without `--from` exited with 0, and the chain showed the new rules.
Then the block lapsed, and the chain showed the old rules again. Of four blocks that were posted afterwards, three became final under the old rules, in two runs of two.
An invalid block has the same effect. It reaches as many blocks as were dropped, so at most a window.

## The cause

`upgrade_start` fixes the start at the number after the last included block, and the state forgets that the order named none. `drop_from` takes the included tip back and leaves the start where it is.

## What was weighed

None of these changes a rule, and none is a fix. They were ruled out by reading, and not built.

| option | why not |
|---|---|
| The gateway signs with the newest rules. | The relay chain refuses them at those numbers. |
| The gateway or the backers refuse the old rules. | The chain stops, since no block can take those numbers. They also cannot tell such a start from one that the owner named. |
| `chain upgrade` waits until the earlier blocks are final, and orders again after a drop. | A queued block under the old rules puts the start off when it is included, and can be dropped after the command has ended. The command cannot see that queue. |

## The design

1. Each entry of `Chain::upgrades` records whether its order named no block. `follow_rules` keeps that mark when it puts a start off.
2. `drop_from` moves the newest marked start that is in force for the next block down to the first dropped number. A named start never moves by itself.
3. The rules that it displaces become outgoing rules for the dropped numbers, through `spare`. An orphan was signed before the order, so it can still be included again. Those modules are within the quota already.

A default raise of the limits also starts after the included tip, and needs the same mark. A drop cannot wait as an order does, so it must not count the displaced rules against the four outgoing sets.
The mark changes the state's encoding and root, and step 2 changes which blocks are admitted.

## Tests

`an_upgrade_outlasts_a_lapse` and `an_upgrade_outlasts_an_invalid_block` are expected to fail.
`an_upgrade_that_is_ordered_again_after_a_drop_starts_at_once` shows what an owner can do meanwhile.
