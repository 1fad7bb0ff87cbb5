# Bug 1966: A validator's small files reached a disk that was mounted late

**Fixed.** CI found it after the fix of bug 1963, whose mark was written there. `a_validator_that_started_before_its_disk_came_leaves_that_disk_alone` failed.

**The cause.** Only the stores asked whether another disk had come. Mailboxes, inherited proofs, moves and the notes of retirement were written by their paths.

**The fix.** All those writes and removals now ask too, at the cost of one listing each.
