# Bug 2800: A full disk hid a lost block from `/readyz`

**Fixed.** The case `line_on_a_full_disk` failed now and then.

**The cause.** A gateway's `/readyz` gave the first cause that it found. If a write was waiting when it started on a full disk, that was the disk, and its team never learned which blocks to post again.

**The fix.** Gateways and validators name every cause, the gravest first.

**The test** is `a_failing_disk_does_not_hide_a_lost_block`. The case is unchanged.
