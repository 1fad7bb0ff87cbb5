# Bug 1660: Repair said 0 without a pending block that had found no room

**Fixed.** The test of the validators' disks at 17f47d9e left it as a lead, and a unit test confirmed it.

**The cause.** Repair works on 4,096 blocks at most. It dropped a newly included block beyond that, and relied on its ruling's record, or on the floor's next step. A block on trial has no ruling for minutes, and the floor moves only every eight. `chunks_missing` could be 0 meanwhile.

**The fix.** Repair notes the overflow, counts it as missing, and goes through the pending blocks again as soon as there is room.

**The test.** `a_pending_block_that_found_no_room_is_restored_before_repair_is_done` failed before.

**The cost.** While repair is that full, each tick may pass over the pending blocks.
