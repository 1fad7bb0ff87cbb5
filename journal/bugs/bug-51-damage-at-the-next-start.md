# Bug 51: damage that had been repaired took the rest of its segment at the next start

**Fixed.** Damage that nothing has found before a restart still costs the rest of a segment, and is then reported and repaired.

**How it showed.** A tester of the operator's part zeroed one sector of the chunks under a running validator of four, waited for `chunks_missing` 0, and did the same to two more.
After a restart of all, 16 of 18 final blocks were lost for good, ten of them saved after the repairs. One wrong byte in a record's header did the same, and so did a file's first sector.

**The cause.** A running store reads by its index, so a bad header costs it one record. An opening goes from header to header, so it loses all that follows. The store went on writing
behind the bad header, and called itself whole. And nothing read a file's own header, the headers of dead records or an index file before the next start.

**The fix.** The store now *examines* a segment: it reads it by the same code as an opening (`scrub.rs`). That covers whether the file is still there, its own header, its index
file and every record's header. If an opening would stop short, the segment takes no more writes, and the live records beyond that place are copied forward (`writer/rescue.rs`).
A segment is examined whenever a read of it fails, and once in each pass of the scrub. From the failed read until the copies are synced, the store is not whole and `chunks_missing` is not 0.
The proofs, the verdicts and the relay blocks are in the same kind of store.

**What was not built.** An opening could search for the next legible header. But a producer chooses the bytes of a chunk, and could plant headers there, with any key and any deadline.

**The tests** are in `store/rescue`, and all six fail without the fix. One uses real files, since only those have a header of their own. It also pins that the runtime reads that header
before it says that a file is open already, which is the only way to check it. The tester's script now loses nothing, with a bad sector or header that a read finds,
and with a bad sector or file header that only the scrub finds. Its twin for the proofs holds too.

**The cost.** Each pass also reads every index file, and every segment that has none, of which only the open one can be large. Writes wait while records are copied, for up to one segment.
The damaged file stays until it is pruned, so each start until then finds the hole, and reads the inventories again.

## A tester broke the fix

**How it showed.** A sealed segment with an index file got a bad record header, and later lost its last 512 bytes. Each was repaired, at three validators of four in turn. After a restart, 7 of 11 final blocks were lost.

**The cause.** An opening used the index file only if it matched the segment's length. The examination took that length from memory, and so called the segment safe. The opening took it from the file, and stopped at the old bad header.

**The fix** has two parts, and either cures that case. An opening now takes all that the index file lists, whatever the segment's length. It calls the records beyond the file's end lost, and goes from header to header
only behind the last one listed. And a segment in which a read has failed is examined without its index file, so known damage never depends on that file.

**The tests** are `an_index_file_still_serves_when_its_segment_has_shrunk_or_grown` and `a_bad_header_that_was_made_good_does_not_leave_its_segment_to_the_index_file`. Both fail without the fix.
The tester's script now loses nothing. It had to learn that the damaged file may be emptied and pruned before it can be cut.

**The cost.** After a failed read the whole segment is read once, even if it has an index file. Without damage nothing changes.

## Headers that nobody reads

While the index file was sound, nothing examined the header of a dead record, or of one without a value. If that header was bad and the index file was lost, however much later, the rest of the segment went too.

**The fix.** An examination now reads the headers that the scrub does not, those in 64 KiB together, and what follows a bad one is copied forward. Examining every segment without its index file would be simpler, but doubles what a pass reads.

**The test** is `a_bad_header_that_nobody_reads_is_not_left_to_the_index_file`, which failed before.

**The cost.** A pass reads the stretches with such headers once more, which in a store without values is all of it.

**What is left** is only damage that no pass has reached before a restart.
