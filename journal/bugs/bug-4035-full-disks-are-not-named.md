# Bug 4035: a team is not told that the validators' disks are full

**Fixed in part.** An outside tester who played faults under load found it. When all disks reach their reserve, nothing can be saved.

[Validators now fail `/readyz`,](bug-4033-ready-with-a-dead-disk.md) and say why. A block's `waiting_for` still names no disk, since a holder refuses a chunk in silence. A backer whose own disk is full could add that to its answer. That was not tried.

The case `a_team_is_told_of_full_disks` is expected to fail.
