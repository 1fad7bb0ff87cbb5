---
summary: "Repair gave a stored block up while one file of a peer could not be read."
---

# Bug 1008: Repair gave a block up while one file of a peer was unreadable

**Fixed.** The test of the validators' disks at 17f47d9e found it. A new disk said 0 without a stored block, and the next new disk lost it.

**The cause.** A validator said "I lack it" of a chunk that might come back, unless its whole disk was out. It said so to rebuilds and to lookups. Repair counts that as a denial, and does not try again.

**The first try,** commit cb417ad7, was taken back with that for [bug 1009](bug-1009-old-copy-asks-for-lists.md). Its part for lookups had been dropped before. That part is needed: if no holder can read, nobody gives the header, and no rebuild begins.

**The fix.** One rule, `may_call_lost`, decides for both. A validator is silent on a chunk that may come back. Lookups ask the rule after the read, since that read may be the first to fail.

**A wrong guess.** We first let a disk deny what it could not read once its own repair was done. The first seed of `drawn_faults_lose_no_saved_block_among_four` broke that:
a start that cannot read a file counts itself among those who lack the block, and an old copy beside it completed the quorum.

**The tests** are `a_new_disk_waits_for_a_file_that_a_peer_cannot_read` and `a_new_disk_waits_for_a_file_that_no_peer_can_read`. Both failed before.

**The cost.** A block whose disproof needs that peer's denial stays in doubt for as long as the peer's store hopes to read the chunk, which is a day at most.
If a segment's keys are unread, that holds for every block that the peer lacks, and lookups wait for its answer in vain.
