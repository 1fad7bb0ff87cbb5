---
summary: "A list of unrecorded chunks that was cut to its limit denied the stored blocks that it left out."
---

# Bug 1261: A list that was cut denied the blocks that it left out

**Fixed.** A review found it by reading. It is the rest of [bug 746](bug-746-a-cut-list-denies.md), and no run has shown a loss.

**The cause.** Three limits dropped unrecorded blocks without a word: 4,096 in a list, 65,536 in memory, and 65,536 at a start.
A flood reaches the first two. A start that has lost its proofs reaches the third, since it takes final blocks for unrecorded ones. A new disk could then say 0 without a stored block.

**The fix.** A start notes every chunk. What exceeds 65,536 waits aside, and comes back as records strike others out. A holder with over 4,096 gives no list, so it neither denies a block nor counts towards the quorum.

**Not chosen.** Lists in pages would let repair end during such a flood. They need two new messages, and one silent liar can [keep repair in doubt](bug-90-doubt-for-a-day.md) anyway.

**The tests** are `a_holder_gives_all_of_its_list_or_none` and `a_displaced_block_is_back_once_the_others_have_records`. Both failed before.

**The cost.** While over a third each hold more than 4,096 chunks that get no record, no start says 0. That takes a producer and a lying validator. Each block that waits aside takes about 60 bytes of memory.
