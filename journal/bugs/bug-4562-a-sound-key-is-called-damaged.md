# Bug 4562: `lattice move` calls a backup's sound key damaged

**Open, and not tried.** A tester of the fixes of moves found it, too late for a fix.

**How it showed.** It did so on a restored backup, once the first epoch had retired.

**The cause.** By then `validator.key` is a bare seed, which the command reads as the first epoch's keys.

**To try.** Have the command find the live epoch, as for [4561](bug-4561-a-move-from-a-backup-is-lost.md).

The case `a_move_from_a_backup_after_a_retirement` is expected to fail.
