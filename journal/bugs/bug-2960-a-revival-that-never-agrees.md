# Bug 2960: revivers could refuse every choice, even their own

**Fixed.** No release had it. It was found by reading for the one hang of `revived_from_backups`, which left no log. It fits that hang, but nothing proves that it was the cause.

**What happened.** `lattice migrate join` said "agreeing on the successor" for ever.

**The cause.** A validator votes for a choice only if its own evidence gives the same successor. A choice is the fewest items that should do so, and those had only the newest finalization. It took three things at once:

1. The newest finalization is of a block that no disk has. Validators that were restored from backups note one when a gateway shows it (R22). A liar can hand one in too.
2. The last relay block on the disks is only notarized, as when they stop between its two rounds of votes.
3. A team proves a block at least two beyond its chain's tip.

The choice then had no finalization of the disks' own blocks, so their rulings were in doubt, and the closing left them out. The validators' own evidence had one, and kept them. So the two closings differed, in every round.

**The fix.** The items have each finalization that no later one among them covers.

**The test** is `they_agree_on_disks_that_end_on_a_notarized_block_and_were_shown_a_later_finalization`. Without the fix, its three revivers are still agreeing after a simulated minute.
