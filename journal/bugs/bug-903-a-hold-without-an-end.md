---
summary: "The second cure for thin links would have slowed a quick chain of large blocks for good."
---

# Bug 903: A held queue could leave more slowly than it grew

**Fixed.** It was found by reading, before the change was committed.

**The cause.** The second fix of bug 851 lets held blocks leave one after another, up to 4 s apart. But a new block behind a held one is held too.
So a chain with a shorter interval than that gap never got out of the hold after one busy spell. It needed no liar.

In the producer's state machine, a chain made 10 MiB every 2 s, which took 3 s to save. After a hold of 6 s its 60th block left 72 s late, and its 120th 138 s.

**The fix.** The gap is at most half the chain's interval. Both blocks then leave at once.

**The test** is `held_blocks_leave_at_least_twice_as_fast_as_their_chain_makes_them`.
