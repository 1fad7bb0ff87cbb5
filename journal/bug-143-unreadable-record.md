# Bug 143: A start during a few seconds of failed reads destroyed an intact record of votes

**Fixed in part.**

**How it showed.** The check of the promises found it, in the new act `outages`. Every read failed for 6 s at three validators of four, as when shared storage is out, and they restarted meanwhile.
No byte was harmed, but all three were fenced, and the network had stopped for good, as in [bug 36](bug-36-a-third-fenced.md).

**The cause.** An opening takes what it cannot read for damage. The validator then fences itself and writes that down, which removes the intact files. [Bug 130](bug-130-failed-reads.md) had cured this only for segments.

**The fix,** in `node/src/unreadable.rs`. Before anything is opened, the process reads the record's files. If a read fails and neither copy can be read, it says so in its log, and tries again every second.

**The test.** The case `unreadable_start` of `testing/promises/cases.py`, which CI plays, fails without the fix.

**What it cost.** A validator with a bad sector in both copies no longer comes back by itself. Its operator must give it an empty directory. While it waits, its API does not answer.

**What is left.** If reads begin to fail between that look and the record's opening, the validator is fenced as before. The other stores are opened in between, which took 13 to 39 ms with little data.
A tester showed it on real processes, with a fault that was aimed at that gap and that ignores the page cache. `an_opening_does_not_take_a_disk_that_is_out_for_damage` in `store/tests/register.rs` is expected to fail.

**What is left to try.** The opening itself could wait. It was not done, because the tests and the simulator rely on a validator with two bad sectors coming back by itself. They would need an operator who empties its disk.
