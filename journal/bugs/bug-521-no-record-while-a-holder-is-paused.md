---
summary: "A new disk was done without a saved block whose other holders were too slow to make its record."
---

# Bug 521: A new disk was done without a block that had no record yet

**Fixed.** It lost two of four stored bundles in the promise check. The first release did not have it.

**How it showed.** Three of four validators stored some blocks that lost to a sibling. One was wiped, and another was paused before any held record was made. The third's vote was not enough for one.
The new disk said 0 without them. The paused validator came back, the third was wiped at once, and the bundles were gone.

**The cause.** Ticks need only a quorum, and a quorum may have just one honest holder of a saved block. A record needs `faulty` + 1. So the old votes could lapse with no record.

**The fix.** A disk that has lost data asks a quorum for their chunks without a record, and restores or disproves those. This is what remains of the inventories: it is asked once for each lost disk, and is nearly always empty.

| option | what is wrong with it |
|---|---|
| No vote for a tick while a chunk has no record | One chunk from a liar stops the ticks. |
| The holder counts such a chunk as missing | One chunk from a liar keeps it above 0 for a day. |

**What remained** became bugs [1009](bug-1009-old-copy-asks-for-lists.md) and [1261](bug-1261-lists-that-were-cut.md).
A peer that has lost data too answers with what it has, and so counts among the faulty third.
Lists full of junk took hours to disprove, which was [bug 641](bug-641-lists-of-junk.md).
