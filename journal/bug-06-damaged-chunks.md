# Bug 6: damaged chunks were found and not repaired, and lost files were not noticed

**Fixed in part.** Damage that nobody reads is not found, and a lost extension of a deadline is not made good.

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

## What is left

Each has a test in `store/losses` that is expected to fail. Neither fix has been tried.

- Nothing reads old chunks just to check them, so damage in a large sealed segment is found only when somebody asks for the chunk. Pruning could read a few at each turn.
- When a block is saved again, its chunk's longer life is a small record of its own. If damage takes that record and spares the chunk, repair sees nothing
  missing, and this validator drops the chunk at its first deadline. Giving every chunk a new life after such damage would mend it, but could double the disk in use for a day.

## The second reading

**Broken, and fixed: a restart forgot which chunk was damaged.** In a segment with an index file, opening does not read the values. So the key came back as if it
were sound, repair found nothing missing, and marked the disk intact. The same went for a proof in the archive. A failed read now appends a small record, a *doubt*, and
every opening reads the values that are in doubt. A passing error therefore still costs nothing after a restart. The test is
`a_restart_does_not_forget_which_record_a_read_found_damaged`. The cost is a new kind of record, and one sync for each failed read.

These held, by reading. Writing a key off touches only the set of lost keys, so it cannot undo a put that races it. Each name in `NAME-bounds` is true before it is made, so
no power cut reads as damage. A bad header that takes the rest of a segment is reported, and so repaired. A damaged proof in the archive reaches repair (bug 5).
