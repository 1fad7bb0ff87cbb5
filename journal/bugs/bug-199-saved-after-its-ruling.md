---
summary: "Replacing disks lost an orphan that was saved again after its ruling had expired."
---

# Bug 199: Replacing disks lost a block that was saved again after its ruling had expired

**Fixed.**

**How it showed.** A block was orphaned, and handed in again once that ruling had expired. It was saved. One validator had been switched off for a while, and so still had the ruling.
The other six disks were replaced two at a time, and each said that nothing was missing. Halfway through the block's retention, all seven answered 410.

**The cause.** So that liars cannot fill a new disk with old blocks (bug 27), repair gave up any block whose lookup brought a proof that had had its life. That is right for a final block, which is never saved again. It is wrong for one that was dropped.

**The fix.** Such a block counts as one without a ruling. So it is restored, and its chain's allowance bounds what liars can do with old ones.

**The test.** `a_dropped_block_whose_ruling_is_over_is_restored_like_one_that_never_had_any` in `validator/src/recovery/unruled/tests.rs` failed before.

**What it cost.** Liars who have kept old dropped blocks can use up that chain's allowance with them, as they could with blocks that were never included.

**Who found it.** A tester of the core, on real processes.
