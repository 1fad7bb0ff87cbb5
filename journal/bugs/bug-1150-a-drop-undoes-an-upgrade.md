# Bug 1150: a dropped block undoes an upgrade

**Fixed.** The rest was only in version 2, which [no longer runs](../decisions/epochs-and-versions/one-version.md). The test of the core at d3265877 found it. The fix changes a rule of the relay chain, so it holds from [version 3 of the genesis](../decisions/epochs-and-versions/switching-on-a-rule.md) on.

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

## The fix

It is in `relay/src/starts.rs`.

1. A start *floats* if its order named no block, or if a queued block has put it off. It is written with a leading zero, which no start has, so a state of version 2 keeps its bytes.
2. A drop moves each floating start that the dropped blocks had reached down to the first dropped number. A named start never moves.
3. The displaced rules become outgoing rules for those numbers, since a sibling may have been signed before the order.

Default limits float too. The first design would have moved them with their module, to before a block that the owner had named for it. So rules sink no further than the start of the same module.
It also overlooked that a trial takes its rules from the schedule after the drop. Honest backers would then have been tried under the new rules, and disabled. `lapse` now reads the schedule from before.

Starts that come from version 2 count as named. No block is pending when a chain moves, so none of them can be undone.
An upgrade that queued blocks put off until a named one replaced it was never in force, and a drop does not bring it back.

## Tests

`an_upgrade_outlasts_a_lapse` and `an_upgrade_outlasts_an_invalid_block` failed before. The tests after them cover version 2, siblings, named starts, limits and a change of validators.
`an_upgrade_outlasts_a_lapse_under_version_2` is expected to fail, since that version keeps its rule.

**The cost** is 8 bytes for each floating start.
