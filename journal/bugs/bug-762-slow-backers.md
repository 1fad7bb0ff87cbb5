# Bug 762: the case `slow_backers` demanded what the protocol forbids

**Fixed.** The case was wrong, and the system is unchanged.

**How it showed.** The case pauses all four validators for 94% of the time, and demanded that `lattice submit` then ends with "its rules ran for too long".
On 1496c9eb and a5fb584b it had no ending within 120 s.

**Cause.** The case was written for [bug 31](bug-31-endless-delivery.md), when a backer gave a run 24 s by the clock. Since [lapses](../decisions/approval/lapses.md), only CPU time counts, so that a slow machine does not blame a block.
The case's block is within its time: without the pauses it was final after 14 s, on 754a8bc6. Under them, backers run out of the 30 s for a hand-in, and the command rightly goes on trying.

**The new case** has the same block, pauses and 120 s, and demands both halves of that rule.

| the block declares | demanded | on 754a8bc6 |
|---|---|---|
| 1 ms | the same ending as before, and then a final replacement | ended after 2 s |
| 4,000 ms | no such ending in 60 s of pauses, and a proof within the 60 s after them | final after 79 s |
