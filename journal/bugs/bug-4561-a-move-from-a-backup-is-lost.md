# Bug 4561: `lattice move` on a restored backup reports success, and the live epoch never follows

**Open, and not tried.** A tester of the fixes of moves found it, too late for a fix.

**How it showed.** A validator that had moved before a turn lost its machine. Its move from a backup exited with 0, and reached only the closed epoch. It stayed fenced.

**The cause.** A restored home names the first epoch, and the command does not ask whether that has closed. The service lets the later epoch's older move win.

**To try.** Have the command find the live epoch.

The case `a_move_from_a_backup_reaches_the_live_epoch` is expected to fail.
