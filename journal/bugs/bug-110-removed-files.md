# Bug 110: A running validator went on saving into files that had been removed

**Fixed.**

**How it showed.** A tester of the operator's tools found it, on four real processes. The files in `chunks/` were deleted under three running validators in turn. Each went on saying `chunks_missing` 0, also after every bundle
had been read. After a restart all 14 final blocks were lost, four of which had been saved after the last deletion.

**The cause.** The store keeps every segment open, and an open file can be read, written and synced after it has been removed. Only the scrub looked for the name, once in twelve hours.

**The fix.** Every store lists its folder every two seconds. A segment that is gone becomes suspect, so the store is not whole, and its records are copied from the open file to a new one. Nothing is lost unless the
validator stops within those seconds, and then its next start finds the loss.

**The test.** `files_that_are_removed_under_an_open_store_cost_nothing_after_a_few_seconds` in `store/tests/rescue.rs` fails without the fix.

**What it cost.** One listing of a folder every two seconds for each store. After such a deletion the removed files keep their room until they are pruned, beside the copies.

**What was not taken.** Listing the folder before every confirmation. A deletion just after it would do the same harm, so it would only add to the time of each sync.

## Files that are replaced

**How it showed.** A tester broke that fix on four real processes, by replacing each segment with a copy of itself, as `rsync` or the restoring of a backup would. The names were all there. After a restart 51 of 91 final blocks were lost.

**The fix.** The stores see only names, so the process compares inodes every second (`node/src/replaced.rs`). If a segment is another file than it was, its store copies the records out of the open one, as if it had been removed.
`a_validator_writes_no_more_to_a_file_that_is_replaced_under_it` in `cli/tests/watching.rs` and the act `replacements` show it.

At first the validator stopped instead. That lost what it had saved since the copy, and the act requires it to go on. Removing the new file was not taken either: a restart just then would find nothing.

The same tester found that a validator stopped if the file of bounds was removed too, because it failed to remove it itself. That is no longer an error (`removing_the_bounds_as_well_does_not_stop_the_store`).

## Four more ways

A third tester broke that fix on four real processes.

| what was done under each running validator in turn | what happened after a restart of all | the fix |
|---|---|---|
| An older copy was written over the files, which keeps their inodes. | 14 of 16 bundles were lost. | A segment must not shrink, and its last bytes must still be there at the next look. |
| A new segment was replaced before the first look at it. | 8 of 16 were lost. | A new name is compared with what the process has open. Only Linux tells that. |
| A segment was replaced by a copy from before a block's second saving. | That block was gone after 84 s of its 100. | A replaced segment counts as a hole, so the extensions that it held are made up for. |
| The whole data directory was swapped for a copy. | The records of votes were all old, so the network stopped for good, as in [bug 36](bug-36-a-third-fenced.md). | A validator whose record of votes is replaced stops, once its stores have copied their records. |

Two tests in `node/src/replaced.rs`, `a_replaced_segment_takes_back_no_extension_of_an_earlier_ones_record` and `a_validator_stops_if_its_record_of_votes_is_replaced_under_it` show them. Nobody has tried to break these four fixes.
At first only files of 16 KB or more were compared, and the tester's script for overwriting still lost its bundles.
An overwriting that leaves alike what a segment ended with at the last look, as a copy that is under a second old does, is found only as any other damage is, by a read or the scrub.

**A lead, from reading.** A store lists its folder only when no request waits, so one that is never idle would not look.
