# Bug 4521: whole homes that are restored from before a turn can revive the closed epoch

**Open.** It is what the fix of [bug 4243](bug-4243-backups-revived-a-closed-epoch.md) leaves, and its fixer noted it. Chains then fork.

`migrate join` goes on once over a third have bound themselves who would know of a closing: their key lies among its notes, or their disk has the relay chain. A copy of a whole home from before the turn has the notes, and lacks the endorsement. A copy of a disk has the relay chain, and lacks the closing. Liars can bind themselves too. If those are over a third together, and nobody who knows of the closing takes part, the closed epoch gets a second successor.

The manual forbids such copies, but nothing enforces that. A faithful copy has the same files as a home that stopped on that day. A note could name its own inode, which would expose copied files and no restored snapshot. The command could also ask the validators' addresses for a later epoch, which helps only while one of those answers. We have tried neither.

The case `restored_homes_wait` is expected to fail.
