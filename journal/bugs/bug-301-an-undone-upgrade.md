# Bug 301: Undoing an upgrade drops queued blocks

**Fixed.** An owner upgrades from A to B and goes back to A, while the queue has blocks of A and then of B. A is in force again, so it seems to spare nothing, and leaves the [outgoing rules](bug-217-an-upgrade-drops-a-block.md). Its oldest queued block then passes for the newest rules, and ends B. On real processes, 56 of 58 queued blocks were dropped.

**The fix.** Rules that are back in force stay in the list while later ones cover the same numbers. B can then be named until a block of A follows one of B, or for one queue at most. An owner who must shut B out gives `--from`.

**The tests.** `an_upgrade_that_is_undone_drops_no_queued_block`, and `no_three_upgrades_drop_a_queued_block`, which tries 729 orders of events.
