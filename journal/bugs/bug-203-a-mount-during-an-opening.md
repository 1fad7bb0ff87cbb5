---
summary: "A disk that was mounted just while a file was opened got a stray record of votes."
---

# Bug 203: A disk that was mounted during a start got a stray record of votes

**Fixed.** A tester of the operator's tools found it on real processes, and saw no harm from it.

**How it showed.** The disk was mounted 10 to 60 ms after a start on the bare mount point. In 17 of 1,007 tries it gained a file in `log-record` or `log-record-copy`, which was empty or held the fenced record. No existing file changed.

**The cause.** The fix of [bug 174](bug-174-a-disk-mounted-late.md) looked for another disk before it opened a file. The disk could come between the look and the opening.

**The fix,** in `store/src/room/context.rs`. The stores look again after the opening, and do not use the file if another disk has come.

**The test.** `a_file_is_not_used_if_another_disk_came_while_it_was_opened`, in the same file.

**What it cost.** A second listing of the data directory for each file that is opened.

**Its limits.** The opening itself can still leave a file there that has only its header. It is not removed, since it may be that disk's own. A removal can race with a mount in the same way, which has not been seen. It would take one file of the same name, and the next start notices a lost segment (`a_lost_folder_and_any_lost_or_emptied_segment_are_noticed`).
