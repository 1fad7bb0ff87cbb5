# Bug 188: A data directory that was emptied under its validator could be taken by another

**Fixed.** It was found by a tester, by reading.

**How it showed.** A running validator writes its record of votes again if its folder is emptied. But it did not write the file `belongs-to.*` again, so until its next start the folder was nobody's.
In the test another validator was started on it, read the first one's votes as its own, and ended in a panic. Its mark would then have kept the true owner out. The check of the genesis is in the same file.

**The cause.** The fix of [bug 174](bug-174-a-disk-mounted-late.md) restored only the mark of the start.

**The fix,** in `node/src/data.rs`. The owner's mark is restored with it, within a second, and never on a disk that has seen other starts.

**The test.** `a_folder_that_was_emptied_under_a_validator_is_still_refused_to_another` in `cli/tests/watching.rs` fails without the fix.

**What it cost.** One more look at a file each second. A validator that is killed within that second still leaves a folder without an owner.
