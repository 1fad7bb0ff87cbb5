---
summary: "One chain's flood could push another chain's stored block off the lists that a new disk goes by."
---

# Bug 746: A flood could push another chain's block off a holder's list

**Fixed.** It was found by reading, and no release had it.

**The cause.** A holder lists its newest 4,096 chunks without a record. Since [bug 641](bug-641-lists-of-junk.md), a list also denies what it leaves out.
So one chain's flood could make a new disk give up another chain's stored block. The same order chose the 2,048 votes of a tick, so the flood could also keep that block from getting its record.
It had to be a block that was never included, so no client had heard `saved` of it.

**The fix.** The chains take turns in that order, each with its newest block first. A flood then displaces only its own chain's blocks.

**Our first plan was wrong.** It was that a full list should deny nothing. But whoever can flood one holder can flood all, and then no list names the block, so it is lost all the same.
The plan would also have brought back bug 641.

**What remained** was that a chain could push its own blocks off. That is [bug 1261](bug-1261-lists-that-were-cut.md).

**The test** is `a_flood_displaces_only_its_own_chains_oldest_blocks`.
