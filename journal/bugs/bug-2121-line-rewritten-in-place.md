# Bug 2121: A start could destroy the ids of a queue's lost blocks

**Fixed.** It was a lead from reading, and the case `line_on_a_full_disk` then showed it on real processes.

**The cause.** Each start emptied the file `line` and wrote it again. After a kill or on a full disk, the ids of [lost blocks](bug-1583-two-damaged-blocks.md) were gone. Another block then took the place of one that had got 200, and stranded all above.

**The fix.** It is written beside the old one and renamed. While the queue has a gap it is also synced, since nothing else has those ids.

**The test** is that case, which failed before. **The cost** is a rename for each post to a queue of two or more.
