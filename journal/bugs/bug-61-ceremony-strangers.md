# Bug 61: a stranger who only added files stalled the ceremony

**Fixed.**

**How it showed.** A tester of the operator's tools found it on real processes. The stranger read each letter while it was being synced, and took its name. Or it added 2,000 files of 160 MiB of holes, which founders read at every poll.

**The cause.** A name that was taken counted as the letter's delivery, and a file's cost to its reader had nothing to do with its cost to its maker.

**The fix.** A founder reads its letter back, and otherwise posts it with a random ending. Files with holes are not read.
Since [bug 87](bug-87-slow-choices.md), every file has a random ending, and none is read back.

**The test.** `a_letter_arrives_although_a_stranger_has_taken_its_name` and `a_file_of_holes_is_not_read` in `cli/tests/ceremony.rs` failed before. Both of the tester's cases hold.

**The cost.** One more read for each letter.

Whoever may write to the folder can still fill it, with real bytes, and so slow the founders down. Only the folder's owner can stop that, with a quota.
