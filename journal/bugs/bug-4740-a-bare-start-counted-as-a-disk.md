# Bug 4740: a start on a bare mount point made it count as a whole disk

**Fixed.** A tester found it in the fix of [bug 4520](bug-4520-an-unmounted-disk-counts-as-lost.md). Three of four services started without their disks. The revival then reverted final blocks, and did not even say `LOST`. With two such disks, a second `migrate join` did not add their chunks.

**The cause.** Both steps went by the owner's mark, which any start writes.

**The fix.** They go by the record of votes. A disk is blank if it is fenced. A first try also asked for the mark `restoring`, which a validator without a quorum never writes. An estate counts as bequeathed only by a disk that was voting.

**The cost.** An old disk that was found out and fenced counts as lost too, so its operator may be asked for `--disk-lost`.

**The tests** are `a_disk_that_has_not_voted_is_blank_whatever_a_start_has_left_on_it`, and in the long tier the cases `unmounted_disks_are_not_lost` and `unmounted_disks_bring_their_chunks_later`.
