---
summary: "After a spell of refusals, a queue of large blocks filled its producer's own link with copies."
---

# Bug 851: A held queue left all at once

**Fixed in part.** It costs only time, and what is left belongs to [bug 38](bug-38-thin-links.md#the-producers-own-link), which has the runs.

**How it showed.** In `thin-links` the longest waits ended long after the validators had gone idle. The backers' logs showed two ways in which a producer filled its own link of 20 Mbit/s.

1. A queue that has lost 12 s asks its whole group ([bug 39](bug-39-waits-for-backers.md)). A block that had only been refused was old enough for that before any copy had left. One of 2.3 MB went to ten backers at once and to eight more later, and took 17 s where three copies need 3.
2. Once two backers took the oldest block, all that were held behind it left too. The oldest then arrived no sooner than the newest.

**The first fix was withdrawn.** It let no large block ask its whole group until its first copies had had time to leave. Liars could use that to bring bug 39 back ([bug 902](bug-902-waits-for-large-blocks.md)).
It gained little by itself: 31 of 132 large blocks still went to ten backers or more, against 20 before.

**The second fix** is for the second cause. A held block leaves some time after its parent was taken, or at the parent's certificate if that is sooner.
The time is the chain's quickest recent saving, in whole seconds. It is at most what three copies take at 12 Mbit/s, at most 4 s, and at most [half the chain's interval](bug-903-a-hold-without-an-end.md). So it is zero for a small bundle or a quick link, and liars gain nothing by it, since a block's turn begins with that certificate anyway.
Added to the first fix, it took the longest wait from 60.0 to 46.2 s, and those blocks from 21 to 4, in one run of each.

**What is left.** A queue on a thin link still tries its whole group twice before it takes itself for congested. We found no measure of the producer's own link that liars cannot lower, other than that try.

**The test** is `a_held_block_lets_its_parents_copies_leave_first`.
