# Bug 6: damaged chunks were found and not repaired, and lost files were not noticed

**Fixed.**

## How it showed

- A client's read, a peer's lookup or pruning found a damaged chunk and dropped it. Repair was not told, and `chunks_missing` stayed 0.
- The disk answered EIO. The key stayed in the index, so repair saw no gap. In the open segment, one such sector stopped every start.
- The folder `chunks`, or its first or last segment, was deleted. The mark "intact" lived in another folder and survived.
- A flipped bit in the last write before a power cut passed for a torn write.

## The cause

The store knew of a loss, the mark lived elsewhere, and only one of many readers carried word between them.

## The fix

The store keeps the mark itself, and the folder `intact` is gone.

- Every read goes through one function. A record that fails its checksum, or that the disk refuses twice, moves to the store's set of *lost* keys
  under the index's lock. The store is not whole while that set has a key, so there is no moment at which a chunk is absent and the disk is intact.
- Repair takes its gaps from that set at every tick. A key leaves it when the chunk is put again, when repair finds that it is not owed, or when it would have
  expired. Such a loss needs no proof from the inventories, unless a restart comes in between.
- `NAME-bounds` holds one empty file, whose name gives the first and last segments and the mark. It is changed before a segment is removed, and after a new
  segment's first sync. So a lost folder, and any lost or emptied segment, is damage at the next start.
- Opening reads around a bad sector, and writes no more to that file. A bad sector under a value costs that record. Under a record's header in a segment
  without an index file it costs the rest of that segment, since a search for the next header could be fooled by the bytes of a chunk.
- While a store is marked whole, a put is confirmed only once the mark that vouches for it is synced too.

## Tests

`store/losses` (all new) and `sim/durability damage::`. The simulated disk can now spoil a sector and fail reads, and the mishap `Rot` of the random
seeds does both, without moving the rest of any seed's plan.

## What it cost

Saving a chunk takes two syncs in a row instead of one. Beginning or retiring a segment also makes one empty file and removes one. Each store has a second folder.

## Damage that nobody reads

Each pruning now starts a turn of `scrub.rs`, which reads a 24th of the records, newest first, through the same function as any other read. A validator prunes in every period,
and at least 48 times in a retention time, so a pass takes about 24 minutes, and at most half of one. The reads go one at a time beside the writer, in its task, so neither pruning nor a put waits, and there is no new task or timer.
Records without a value are skipped: the index has all of them, and forgetting a verdict would be worse than the damage.

The tests are `damage_is_found_although_nobody_asks_for_the_record`, `each_pruning_checks_a_share_and_24_check_everything` and `neither_pruning_nor_a_put_waits_for_the_checking`.
At full load it costs about 0.9 GB of reads each half hour (computed, not measured). A restart begins the pass again at the newest record, so a validator that never runs for half
a retention time does not reach its oldest.

## A lost extension

When a block is saved again, its chunk's longer life is a small record of its own. If a hole in the log took that record, the chunk went at its first deadline. Writing the
chunk again would not help, since the old record comes back when the new one is lost. So the name in `NAME-bounds` now also gives the latest deadline of any extension. An opening that finds
a hole keeps every record up to it until then. It notes that in the name too, so a hole counts once and its segment is pruned in the end.

The tests are `a_lost_extension_does_not_shorten_a_records_life` and `a_hole_lengthens_lives_once_however_often_it_is_found`. The name is 20 bytes longer, and each batch of extensions makes
one empty file and removes one. After a hole, older chunks stay for up to one more life, which at worst doubles the disk in use for that long. It does not cover losing both an extension and `NAME-bounds`.

## An expired record that hid a loss

An expired chunk stays in the log until its segment goes. If its block was saved again meanwhile, and a hole took the new record, an opening brought back the old one. Repair saw
nothing missing, and the next pruning dropped it. A chunk that a passing read error had dropped could do the same.

The index now remembers such keys until their segments go, and a put of one is written with an extension in front of it. So the remedy for a lost extension covers it, with no new format.
The tests are `an_expired_record_does_not_hide_the_loss_of_a_newer_put` and `a_record_that_a_passing_error_dropped_does_not_hide_the_loss_of_a_newer_put`, which both failed before.
It costs about 60 bytes of memory for each key that expired in the last hour or two, and 57 bytes of disk for such a put. A put over a record that is still alive is not covered: a chunk's
life is then lengthened by an extension, and not by a put.

## The second reading

**Broken, and fixed: a restart forgot which chunk was damaged.** In a segment with an index file, opening does not read the values. So the key came back as if it
were sound, repair found nothing missing, and marked the disk intact. The same went for a proof in the archive. A failed read now appends a small record, a *doubt*, and
every opening reads the values that are in doubt. A passing error therefore still costs nothing after a restart. The test is
`a_restart_does_not_forget_which_record_a_read_found_damaged`. The cost is a new kind of record, and one sync for each failed read.

These held, by reading. Writing a key off touches only the set of lost keys, so it cannot undo a put that races it. Each name in `NAME-bounds` is true before it is made, so
no power cut reads as damage. A bad header that takes the rest of a segment is reported, and so repaired. A damaged proof in the archive reaches repair (bug 5).

**Who found it.** The review of commit 5a09828.
