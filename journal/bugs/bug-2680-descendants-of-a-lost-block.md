# Bug 2680: The grandchild of a lost block did not end on an idle chain

**Fixed.** [A review](../reviews/review-of-terms-lines-and-keepers.md) found it.

**How it showed.** A stored queue lost its first block to a rival, and the chain then stood idle. A gateway that did not have the queue called the first two blocks lost, and the later ones `received` for a day.

**The cause.** It compared a block with the final tip only if its number was at most one above that.

**The fix.** A block that could not be taken up has its ancestors followed down to the final tip. **The cost** is one read for each ancestor, only for such blocks.

**The test** is the case `descendants_of_a_lost_block`.
