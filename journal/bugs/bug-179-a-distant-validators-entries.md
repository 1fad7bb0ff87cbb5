# Bug 179: A distant validator's entries did not reach a busy relay chain

**Fixed.**

**How it showed.** A tester of the core wiped a validator that was 300 to 400 ms of round trip away from 12 or 18 others, while chains were busy. It stayed fenced for 20 to 30 s, against under 10 s nearby.
It seemed to be freed only by a new order of leaders, which among 600 could take many minutes.

**The cause.** An entry went only to the next two leaders, as its sender saw them. If a round trip takes more than two views, each of them has had its turn when the entry arrives, and refuses it unread.
That held for every kind of entry, so also for dispute votes.

**The fix,** in `consensus/src/import`. An entry that six leaders were sent in vain is *overdue*, and goes to one later leader in each view as well.
The sender does not know its delay, so it draws that leader: 7 turns ahead in half of the views, 14 in a sixth, 21 in a twelfth, and so on. A leader reads and keeps entries for nine turns, so no delay falls between two draws.
Newer dispute votes keep the count of those that they replace. Nothing changes for the receiver, for an entry that lands in time, or among nine or fewer.

**Other options.** If everybody read entries at any time, liars could fill every pool, and an entry would still wait a whole rotation. If a leader passed on what came too late, liars could spend honest validators' budgets.

**The tests.** `consensus/tests/consensus/distant.rs` wipes a validator that is four views of round trip away, and one that is ten away. Without the fix both are still fenced after 20 s.
With it they are free 0.7 and 1.8 s after their entries are let through. `outbox/tests.rs` has the count and the replaced entries.

**What failed on the way.** At first one of the two passed without the fix. A validator that catches up sends to the leaders of old views, and among few of them one probably led soon by luck. So the tests lose its entries for the first 6 s.

**What it cost.** While a validator has overdue entries, as in a backlog, it sends one more leader a quarter of an allowance of each kind in each view. A distant validator's entry still waits for six views, and then for the turn that was drawn.

**What is left.** An entry that a client brought goes to two leaders once, as before, so a distant validator is of no use for it. The library gives a chain update to several validators, and repeats it.
