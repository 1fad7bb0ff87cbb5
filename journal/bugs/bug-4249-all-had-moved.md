# Bug 4249: once all validators had moved, their epoch could not turn

**Fixed.** An outside tester of the operator's tools found it. All four took other ports. The new epoch voted, and the old one never closed.

**The cause.** The charter gave the old genesis's URLs for the epoch before it, so no signal arrived. A service's client also learned of moves only after a failure, when it knew nobody to ask.

**The fix.** Those URLs follow the moves that the charter keeps. They are outside its hash. The service gives its client the moves that its own validator knows, every 5 s.

The tests are `a_charter_takes_only_the_moves_that_everybody_would_follow_and_nobody_can_alter_its_shares`, and in the long tier `a_turn_after_all_have_changed_ports`. For moves that no charter keeps, see [bug 4402](bug-4402-all-have-changed-hosts.md).
