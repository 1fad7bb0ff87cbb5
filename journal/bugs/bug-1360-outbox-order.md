# Bug 1360: The outbox read its files in the order of blocks

**Fixed.** It was suspected by reading, beside [bug 1160](bug-1160-dropped-mail.md).

**How it showed.** A dropped block had two messages, which later blocks sent one by one. `/outbox` then gave only some of the three that it had.

**The cause.** It took the order of blocks for that of messages, and stopped at the first file that added nothing. A dropped block's messages can be sent by any later blocks.

**The fix.** It sorts the files by their first messages, and passes over those that add nothing. Nothing else was tried.

**The test** is the case `shifted_mail`, which fails without the fix.

**What it cost.** An export goes twice through the receiver's index in memory.
