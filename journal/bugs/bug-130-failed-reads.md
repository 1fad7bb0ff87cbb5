# Bug 130: a few seconds of failed reads made validators delete intact chunks

**Fixed,** in four steps.

**How it showed.** A tester made all reads fail for three seconds at three of four validators, while a client asked for five bundles. No byte on any disk was harmed.
The five bundles were never served again, also after a restart.

**The cause.** A store took a failed read for damage, forgot where the record was, and never read it again. Its bytes then counted as waste, so the next pruning removed the segment.
Repair could not help, since the peers had done the same. A segment that could not be read during a start went the same way.

**The fix.** The store remembers each lost record's place, and each stretch that its opening could not read. It reads them again after two seconds, and then ever more rarely, down to once a minute.
What reads back and passes its checksum is taken back, unless its key has been put since. That holds for keys that were written off too, since the archive writes off all that it loses.
An extension of such a record is written to the log like any other.

Meanwhile pruning keeps that segment, and so the later ones. The hold ends when the record is put again or expires. So that a sector which is bad for good cannot fill the disk, it also ends

- after 48 prunings, which is a retention time, or
- after 3, once the store is larger than twice its wanted records plus four segments.

**What went wrong on the way.** The list of held blocks reads each chunk once. It would have left out a chunk that came back later, on a disk that was whole again. It now reads anew.

**The tests.** Five of the six in `store/outages` failed before. The sixth guards the bound on the disk.
`a_saved_block_whose_chunk_could_not_be_read_for_a_while_is_listed` covers the list.

**The cost.** A bad record that repair cannot restore may double the disk in use, for a retention time at most. So may a bad header in a segment without an index file.
If records come back that an opening could not read, they and the older ones may stay for one more life. A validator reads up to 16 bad records a minute.

**Its limit.** Both counts begin anew at a start, so a validator that never
runs for three prunings (90 minutes) keeps a segment whose first header is unreadable, and the later ones.

## The hold was too short

A second tester broke the fix on real processes. A validator prunes in every period, about once a minute, and not 48 times in a retention time. So the hold ended after 48 minutes, and all five bundles were lost.
Now only the first pruning in each 48th of a retention time counts, by the running time. `prunings_within_one_step_of_time_count_as_one` shows it.
The same mistake was in the documents on the scrub, which in truth reads the whole store about twice an hour.

That tester also counted 5,653 segments after one outage, since each failed read made the store give up its open segment. With the longer hold they would have used up the open files.
Now that happens at most eight times between two prunings, unless the file was removed or replaced (`a_long_outage_does_not_begin_a_segment_for_each_failed_read`). [Bug 147](bug-147-writes-into-a-damaged-segment.md) narrowed that limit to a disk that reads nothing.

## An older value was copied past a newer one

While an opening's unread stretch held a key's newer value, pruning or a rescue could copy the older one to the end of the log, where it won for good. That was known from reading.

Pruning now copies nothing from before such a stretch while that is held. A rescue still does, since waiting would risk the only copy. The index remembers where each such copy came from, and a newer value that comes back replaces it and is copied forward itself.
`pruning_copies_no_older_value_past_an_unread_newer_one` and `a_rescue_copies_no_older_value_past_an_unread_newer_one` failed before. The cost is that earlier segments' waste is held too, within the same bounds.

## Several faults at once

Three cases were left, all known from reading.

| case | the fix | the test |
|---|---|---|
| A restart forgot where a copy came from, so the older value won. | The record before such a copy names its origin, and an opening ranks it by that. That record is a doubt about a key that nobody has, so the format is the same, and older programs skip it. | `a_rescued_older_value_gives_way_although…`, `a_copy_of_a_copy_gives_way_to_a_newer_value_too` |
| An outage of reads outlasted the hold. | Prunings do not count while the disk reads nothing at all. | `an_outage_that_outlasts_the_hold_loses_nothing` |
| An index file of another copy was believed, if its last record began elsewhere (bug 128). | If that header is not in the segment, the opening checks every header, and loses by name the records that are not there. | `an_index_file_of_another_copy_is_not_believed_wherever_its_records_begin` |

**The cost.** Such a copy takes 57 bytes more. A disk that writes but reads nothing can fill up.

Damage to both a header and its index file still costs one disk the rest of that segment. The opening counts that, the store is not whole, and repair restores it.
