# Bug 127: A running validator went on voting into a record that had been removed

**Fixed.**

**How it showed.** Two testers, of the core and of the operator's tools, each found it on four real processes. The files of `log-record` and its copy were removed under one validator after another, on a quiet network.
Each stayed ready. After a restart they were fenced, and the network had stopped for good, as in [bug 36](bug-36-a-third-fenced.md).

**The cause.** An open file can be written and synced after it has been removed. The segment stores look for that since [bug 110](bug-110-removed-files.md), but the record did not. It came back only when its generation was full,
which under load takes seconds, and so an earlier trial had held.

**The fix.** Every second the process has the record list its folders and read its two files. Unless an opening would find the newest value in both, it begins a new generation. That also covers an older copy that is written over the files,
though one that brings back a generation which has just ended counts as a replacement, and stops the validator.

**The tests.** `a_validator_writes_its_record_of_votes_again_if_that_is_removed_under_it` in `cli/tests/watching.rs` fails without the fix. `store/tests/register.rs` shows that the last value is kept, and that sound files are left alone.

**What it cost.** Two listings and a read of 128 KiB from the cache each second. A vote that comes just then waits for them.

**Its limit.** A validator that stops within a second of the removal has lost its record, and is fenced, as after any lost disk.
