# Bug 4421: a body becomes final with another head than its team has stated

**Fixed.** The fix of [4003](bug-4003-an-outage-drops-a-timed-block.md) brought it, and its tester found it. A standby took a stored block up from the validators, and prepared it again with another time. We had seen that gap while writing the fix, and wrongly meant only to document it.

**The cause.** A stated head was only in the log of the gateway that had the first post. A repeat that stated it was compared with it, and left no record.

**The fix.** A block with an envelope that is taken up counts as having its head stated. A head that a repeat states is on disk before the 200.

**It costs** such a repeat one sync. A gateway that has a block only from the validators drops it, with its bundle kept, if every new envelope would change its head.

**The tests** are `a_block_that_is_taken_up_keeps_its_head` and `a_head_that_a_repeat_has_stated_is_kept_across_a_restart`.
