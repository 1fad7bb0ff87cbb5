---
summary: "Repair gave a stored block up while one file of a peer could not be read."
---

# Bug 1008: Repair gave a block up while one file of a peer was unreadable

**Fixed in part.** The test of the validators' disks at 17f47d9e found it. A new disk said 0 without a stored block, and the next new disk lost it.

**The cause.** A validator said "I lack it" of a chunk that might come back, unless its whole disk was out. Repair counts that as a denial, and does not try again.

**The fix.** A rebuild does not get that answer while the chunk may come back. Withholding a lookup's empty answer too was taken back, since two tests of `durability::forgotten` failed.

**The test** is `repair_hears_no_denial_of_a_chunk_that_may_come_back`.

**The cost.** A block whose disproof needs that peer's denial stays in doubt for as long as the peer's store hopes to read the chunk.
