# Bug 4562: `lattice move` calls a backup's sound key damaged

**Fixed.** A tester of the fixes of moves found it.

**How it showed.** It did so on a restored backup, once the first epoch had retired.

**The cause.** By then `validator.key` is a bare seed, which the command read as the first epoch's keys.

**The fix.** A move needs only the seed. The command [finds the live epoch](bug-4561-a-move-from-a-backup-is-lost.md), and tries each key that a backup has, so a rotated one works too.

**The tests** are `a_bare_seed_finds_its_seat_in_a_later_epoch_unless_that_is_on_other_ports`, and in the long tier the case `a_move_from_a_backup_after_a_retirement`.
