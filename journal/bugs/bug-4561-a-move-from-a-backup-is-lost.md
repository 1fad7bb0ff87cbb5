# Bug 4561: `lattice move` on a restored backup reports success, and the live epoch never follows

**Fixed.** A tester of the fixes of moves found it.

**How it showed.** A validator that had moved before a turn lost its machine. Its move from a backup exited with 0, and reached only the closed epoch. It stayed fenced.

**The cause.** A restored home names the first epoch, and the command did not ask whether that had closed.

**The fix.** The command follows the network to its live epoch, and files the move there. It succeeds only once a third and one say that this epoch is still open. It leaves the place in the home, so the service files it in the closed epochs too.
A plain validator's folder with its data still means that validator. So does a home whose key sits on other ports in the later epoch, and a consent for an earlier epoch that the service runs.

**The cost** is two more rounds of questions.

**The tests** are `a_bare_seed_finds_its_seat_in_a_later_epoch_unless_that_is_on_other_ports`, and in the long tier the case `a_move_from_a_backup_reaches_the_live_epoch`.
