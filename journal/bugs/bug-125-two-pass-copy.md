# Bug 125: A data directory that was copied in two passes lost its newest record of votes

**Fixed.**

**How it showed.** A tester of the operator's tools found it on four real processes, with no fault. It moved a validator in the usual way: copy while it runs, stop it, copy again, and start on the copy.
Every byte of the newest disk was there. The validator came back fenced, and after two had been moved together the network had stopped for good, as in [bug 36](bug-36-a-third-fenced.md).

**The cause.** The record of votes is written in generations, and the first pass had left an old one behind. Of two generations an opening took the older, since a crash may have torn the newer, and removed the other.

**The fix,** in `store/src/register.rs`. An opening takes the newest generation that was finished. One is finished if both its files are whole, if it has a second record, or if its predecessor is gone.
If that one is damaged, the damage is reported, and the older one does not hide it. A generation that looks whole after a kill may not be synced, so the older ones are removed only once the next has been written.

**The tests.** `an_old_generation_that_a_copy_left_behind_does_not_hide_the_newest` and the two after it, in `store/tests/register.rs`, fail without the fix. The first also interrupts the opening at each step.

**What it cost.** After a crash while a generation was begun, the opening needs room for three pairs of files for a moment, and not two. A pair has 128 KiB.
A backup that is copied *over* a stopped validator's data no longer takes the record back, so it is not fenced, and need not be.

**Its limit.** If the leftover is the direct predecessor, and the newest generation has a single record and is damaged too, that looks just like a crash. The disk is then an old one, as in [bug 12](bug-12-old-disks.md).
