# Bug 143: A start during a few seconds of failed reads destroyed an intact record of votes

**Fixed.**

**How it showed.** The check of the promises found it, in the new act `outages`. Every read failed for 6 s at three validators of four, as when shared storage is out, and they restarted meanwhile.
No byte was harmed, but all three were fenced, and the network had stopped for good, as in [bug 36](bug-36-a-third-fenced.md).

**The cause.** An opening takes what it cannot read for damage. The validator then fences itself and writes that down, which removes the intact files. [Bug 130](bug-130-failed-reads.md) had cured this only for segments.

**The fix,** in `node/src/unreadable.rs`. Before anything is opened, the process reads the record's files. If a read fails and neither copy can be read, it says so in its log, and tries again every second.

**The test.** The case `unreadable_start` of `testing/promises/cases.py`, which CI plays, fails without the fix.

**What it cost.** A validator with a bad sector in both copies no longer comes back by itself. Its operator must give it an empty directory. While it waits, its API does not answer.

**Its limit.** If reads begin to fail in the milliseconds between that look and the opening, the validator is fenced as before.
