# Bug 4034: on a full disk, a gateway's `/readyz` hides a lost block

**Fixed.** An outside reviewer of the design traced a chance failure of `line_on_a_full_disk` to it. It is [bug 2800](bug-2800-a-full-disk-hid-a-lost-block.md), whose fix was not released yet.

One more cause was hidden in the same way. While a gateway waited for a lost block, it did not say that the network could not finalize, although its team's repeat needs that too. Both are named now, at no cost.

**The tests** are `a_failing_disk_does_not_hide_a_lost_block` and `a_lost_block_does_not_hide_an_outage`.
