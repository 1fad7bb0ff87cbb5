# Bug 182: After a long outage of reads, repair stayed in doubt for minutes

**Fixed.**

**How it showed.** The check of the promises found it, in the new act `long_lost`. All reads failed at four validators of four for 220 s. The chunks came back, but `chunks_missing` stayed at 1 for 95 to 114 s. No answer was wrong.

**The cause.** A peer's list that leaves a doubt is read again after a pause that doubles, up to an hour. During the outage every reading left one, and nothing ended the pause when the disk read again.

**The fix,** in `validator/src/recovery/repair.rs`. When unreadable chunks come back, every list that waits is read at once, and its pauses begin anew. No peer can cause that.

**The test.** `lists_are_read_again_at_once_when_the_disk_reads_again` fails without the fix.

**What it cost.** A disk whose reads come and go has its validator read the doubted lists again each time.
