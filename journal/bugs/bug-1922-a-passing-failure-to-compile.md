# Bug 1922: A passing failure to compile was believed for ten minutes

**Fixed.** A review found it by reading. If a compiler could not start, or was killed, all who share the folder interpreted those rules for ten minutes, even after a restart.

**The cause.** Every failure had the same life, which was chosen for hostile modules.

**The fix.** A failure is believed for a hundred times as long as it took, and ten minutes at most. To sort failures by their cause would not do, since a hostile module can have its worker killed too.

**The test** is `a_failure_that_took_no_time_is_soon_forgotten`. The failure in `a_failure_is_repeated_only_with_more_time` now takes a second.

**The cost.** A hostile module that fails quickly can be tried more often, for a hundredth of a core at most. Its chain pays for each try, as before.
