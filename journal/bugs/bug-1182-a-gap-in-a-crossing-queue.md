# Bug 1182: a damaged file in a backup lost the queue above it

**Fixed.** The test of the gateway's fixes at 55d2f5e1 found it.

**How it showed.** A backup from before a change of validators had one damaged block, which was final already. The 33 blocks above the tip were called `expired`.

**The cause.** A twin was recognised only by its parent's twin, so the gap hid all later ones.

**The fix.** A block is recognised by its bundle and its parent's head, unless its parent is known to have lost. That replaces the rule of [1171](bug-1171-a-late-restore.md), whose test now also leaves a block out. It costs nothing.

## The tip's file, or a later one

A twin's id follows from its bundle, so the child of a lost block crossed on its parent's old id. It ended as `expired` once the twin was final, and a repeat of the lost block got 503 for its new id.

| option | |
|---|---|
| The crossing puts such a child on the final tip | It does nothing for a lost block that is not final yet. |
| The gateway does not cross until the gap is closed | Nothing can be posted in the old epoch, so it never closes. |
| **Sign the child again once the twin is here** | Chosen, in `gateway/src/grafts.rs`. |

The twin must leave the head and the mailbox that the child starts from. If validators still know the lost header, it must also have that bundle, and the lost block must never have been included.
Each block moves by itself, and its new id is written first, so a restart goes on where a crash stopped.

**The tests.** `a_queue_crosses_although_the_tips_own_file_is_lost` now starts a gateway, where it called only the library's crossing. The case `gaps_across_a_change` has real processes. Both failed before.

**The cost.** If nobody has the lost header, another bundle with the same head and mailbox passes for its twin. The chain's state is then the same, and the lost id is not called final.
