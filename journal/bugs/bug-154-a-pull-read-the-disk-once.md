# Bug 154: After failed reads at a start, all validators stayed `behind` until they were restarted

**Fixed.**

**How it showed.** A tester of the operator's tools found it on four real processes. All started while reads failed for 3 s, except those of the record of votes. All stayed `behind` at height 0, on sound disks.

**The cause.** A pull looked at the disk only as it began, when the store lacked the block. The store read it back two seconds later ([bug 130](bug-130-failed-reads.md)), and from then on peers' pieces of it were dropped as needless.
Only that block shows how far behind a validator is, so catching up never began.

**The fix,** in `consensus/src/import/pull.rs`. Each round of a pull looks at the disk. Since [bug 143](bug-143-unreadable-record.md) a start also waits out such an outage, if it strikes the whole disk.

**The test.** `blocks_that_no_start_could_read_are_used_once_they_read_again`, in `consensus/catching_up`, fails without the fix.

**What it cost.** One look at the index in each round.

**The snapshot** was also read only once. A second tester showed that on real processes, by failing only its reads as all four started, after the first relay blocks had expired.
A validator that is still at the genesis now takes its own snapshot once that reads again. `a_snapshot_that_the_start_could_not_read_is_used_once_it_reads_again` fails without that.

**What failed on the way.** The first test passed without the fix. Its validators had not recorded the last finalization, so each view began a new pull of a later block.
