# Bug 143: A start during a few seconds of failed reads destroyed an intact record of votes

**Fixed.**

**How it showed.** The check of the promises found it, in the new act `outages`. Every read failed for 6 s at three validators of four, as when shared storage is out, and they restarted meanwhile.
No byte was harmed, but all three were fenced, and the network had stopped for good, as in [bug 36](bug-36-a-third-fenced.md).

**The cause.** An opening takes what it cannot read for damage. The validator then fences itself and writes that down, which removes the intact files. [Bug 130](bug-130-failed-reads.md) had cured this only for segments.

**What failed on the way.** The first fix read the record's files before anything was opened, and waited while it could not. A tester let the reads begin to fail just after that look, and three validators
were fenced as before. The look was also content with one readable file, which might be damaged or old. It is gone, and the reads that count now wait themselves.

**The fix** has two parts.

- **The record's opening never takes a failed read for damage** (`store/src/register.rs`). If a read failed and what is left shows damage, or may be an older generation, it tries again every second, and
  overwrites and removes nothing. If the other file seems to be enough, it tries ten times before it goes by that one, which could be an old copy.
- **Every read of a start waits while the whole disk is out** (`store/src/room/outage.rs`). A start reads its snapshot, its running time and the archive's marks only once, and would go on without them.
  After a failed read, header or listing, it writes a new file and reads it back, past the page cache. While that fails too, it waits. Only a read that fails although this probe works is a bad sector.

A file that cannot be opened, and a folder that cannot be listed on a disk that works, end the process with an error. That destroys nothing.

**The tests.** `an_opening_does_not_take_a_disk_that_is_out_for_damage` and the two after it in `store/register`, and `an_outage_that_begins_at_any_read_of_a_start_costs_nothing` in `store/starts`, fail without the fix.
The case `unreadable_start` of `testing/promises/cases.py`, which CI plays, shows that the real process waits.

**What it cost.** A validator with a bad sector in both files of the record, or in one beside damage to the other, no longer comes back by itself. Its operator must remove the record's two folders.
With a bad sector in one file, that start takes 9 s longer. Each other bad read of a start costs two probes. While a start waits, its API does not answer.
The simulator has no operator, so it starts its validators without the waiting (`waits_for_reads`).

**What is left.** If only some files of the other stores are out, the probe works, and they count as damaged until they read again, as in bug 130.
