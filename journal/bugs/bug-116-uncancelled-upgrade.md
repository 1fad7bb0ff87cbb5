# Bug 116: `chain upgrade` could report success although it had cancelled nothing

**Fixed.**

**How it showed.** A tester suspected it from reading, and a test confirmed it. Other rules were due from block 100. The owner gave today's rules again, to cancel them,
but another of its orders took that sequence number. The command exited with 0, and the other rules were still due.

**The cause.** The command looked only at the rules of the upgrade's first block, which were already the wanted ones.

**The fix.** Every later block must have those rules too.

**The test.** `an_upgrade_succeeds_only_if_it_has_cancelled_the_later_ones` in `cli/one_liar` failed before.

**The cost.** If a further order schedules other rules or limits before the command looks, it exits with 1, and says that its own order may have been in force.
