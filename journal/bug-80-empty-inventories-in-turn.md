# Bug 80: The empty inventories of peers that were wiped in turn added up to a proof

**Fixed.**

**How it showed.** A tester suspected it by reading, and a test of repair confirmed it. One validator of seven is in a long repair, while four others are wiped one at a time. It reads each one's inventory while
that is empty, and calls its disk whole without having heard from a holder. Never more than two were faulty.

**The cause.** The proof allows for `faulty` short lists. That bounds those who are faulty at one time, but a list stayed settled for good.

**The fix.** When a peer's nonce appears during a repair, what it has listed is forgotten, and its word counts again only once it says that it is whole. Peers that were wiped earlier still count, so two repairs never
wait for each other. It shares its messages with [bug 66](bug-66-votes-outlive-their-disk.md).

**The test.** `peers_that_are_wiped_in_turn_during_a_long_repair_count_only_when_they_are_whole` fails without the fix.

**What it cost.** Of two validators that are wiped together, one may have to wait for the other, if a third is down.
