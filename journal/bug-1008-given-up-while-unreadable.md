---
summary: "Repair gave a stored block up while one file of a peer could not be read."
---

# Bug 1008: Repair gave a block up while one file of a peer was unreadable

**Open.** The test of the validators' disks at 17f47d9e found it. A new disk said 0 without a stored block, and the next new disk lost it.

**The cause.** A validator said "I lack it" of a chunk that might come back, unless its whole disk was out. Repair counts that as a denial, and does not try again.

**The try.** A rebuild does not get that answer while the chunk may come back.

**Its test** was `repair_hears_no_denial_of_a_chunk_that_may_come_back`.

**The cost.** A block whose disproof needs that peer's denial stays in doubt for as long as the peer's store hopes to read the chunk.

**Taken back.** Commit cb417ad7 has the try and its test. It made the seeds and three simulated tests fail, probably since with lists at every start a validator restores chunks that those tests need it to lack.
