# Bug 4035: a team is not told that the validators' disks are full

**Fixed.** An outside tester who played faults under load found it. When all disks reach their reserve, nothing can be saved.

[Validators fail `/readyz`,](bug-4033-ready-with-a-dead-disk.md) and say why. A block's `waiting_for` named no disk, since a holder refuses a chunk in silence.

**The fix.** A backer that gives a block up as not saved adds that its own disk is full, if it is. Nothing is saved only if over a third are full, so a gateway soon meets such a backer. It takes the 30 s after which a backer gives up, and costs nothing.

**The tests** are `a_backer_whose_disk_is_full_says_so_of_a_block_that_was_not_saved`, and in the long tier the case `a_team_is_told_of_full_disks`.
