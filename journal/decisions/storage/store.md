---
round: 1
topic: "The relay chain and the node"
summary: "Data lies in append-only files and not in a database."
---

# The shelf

A validator keeps five kinds of thing by key for a while: chunks (864,000 of 26 KB at full load),
verdicts, the archive, relay blocks and snapshots. One small store, `Shelf`, holds them all.

## Why plain blobs

Earlier research measured a durable 26 KB write at 0.30 ms of CPU on an append-only file, 0.33 ms
on fjall and 0.80 ms on redb, and the two databases grew to 134 and 381 MB of memory. They also do
their own I/O, so they cannot run under the simulator.

commonware's journals and archives can. We did not build on them, and did not measure them, because
of what we would have had to add around them: a deadline for each record that can be extended (R3),
and a count of *synced* records lost, as opposed to a torn tail (R11). That is most of the work. So
the shelf is segments on the runtime's blobs. A batch of puts is one `pwritev2(RWF_DSYNC)`: one
system call and one thread hop before the answer.

## Damage or a torn tail

A bad record at the end is harmless if it was never synced, and must fence the validator if it was.
Syncing a commit mark after the data would tell them apart, at two syncs a put. Instead each header
says how much was synced before it, and an idle writer notes the synced length at the front of the
segment, without a sync: the note is true whenever it lands.

One case stays ambiguous. If the power fails before that note reaches the disk, *and* a bit flips in
the very last batch, the batch looks torn. We thought that R11's question to the peers covered that
for the log's votes. It does not when the peers have lost power too, so votes are now
[written twice](../testing/simulator.md#ten-thousand-seeds). Nor can a shelf notice that its first or last segment file was deleted whole.

A header with one flipped bit is mended from its checksum, since losing it would lose the start of
every later record. We do not search for the next header after worse damage: values come from
peers, who could plant one. The rest of that segment is then lost and reported, unless it has an
index file. A test flips every bit of a small shelf in turn. Only the bits of live values cost a
record, and each of those is reported.

Damage is reported at every opening, not just the first. Otherwise a crash just after opening would
let a validator forget that it should be fenced.

## What one sync cannot tell

Two copies of each vote were not enough. Heavy damage to both looked torn. Testing that showed worse:
two flipped bits in *one* header past the note hid every later record, and all of them counted as the
torn tail.

The record of votes has one key and one write under way, and a torn append leaves each byte as written,
zero or absent. So its tail (`tail.rs`) is now damage if a later header says that it was synced, if a
header has a byte that is neither zero nor what its twin implies, or if the two values differ where
neither is zero. That takes no sync. None of 2,000 simulated tears is reported. A disk that tears into
*garbage* would now fence its validator, which is safe, but stops the log if it strikes over a third.

Damage that only zeroes or cuts off the last write, or alters both values alike, stays unseen. Zeros
cannot be helped. Cut the power during a write, or let the write finish, send the vote and then zero
it: the two disks are the same, byte for byte. Whatever the first sync writes can be undone with it,
so only a second sync, made elsewhere before the vote leaves, could tell them apart. Nor can a validator
play safe by sitting out the view whenever its last write may be missing: after a blackout that is
everybody, and the view would never end.

So the record now has that second sync: `Register` writes it to two files at once, the vote waits for
both, and the newer one counts. Opening brings a file that is behind up to date, so the two can be struck
in turn. The syncs overlap, but a vote costs two, about 0.26 ms more CPU by the table below. A commit mark
synced after the data would cost the same, and double the wait as well.

If the last write is zeroed in both files, the argument above applies again, as it would for any number
of copies. R11 then asks a quorum for the validator's newest signatures, and fences it if one shows the
lost vote. Only if none of them saw it, or all have lost power too, does it count among the faulty.

## Pruning

The first idea was to delete any segment whose deadlines had all passed. On paper that brings old
values back: the newer value's segment can go first. Segments now go strictly oldest first, and the
few records that outlive theirs are copied forward, once at least half of what is removed is waste.
The chunk shelf should almost never copy, as its deadlines come in order.

## Figures

`store_bench` in `crates/store/examples`, one run each, on ext4 on a virtual disk, with about 8 of
32 cores busy with other work.

| 864,000 records, 23.0 GB | |
|---|---|
| Opening, files in the page cache / evicted from it | 0.57 s / 0.67 s |
| Opening with the index files deleted | 24.6 s |
| Memory for the index | 53 MB |
| A read, p50 / p99, evicted | 159 / 275 µs |
| Filling it | 85 s |

| One synced put at a time | p50 / p99 | CPU |
|---|---|---|
| 100 bytes | 409 / 925 µs | 0.26 ms |
| 26.6 KB | 562 / 1,145 µs | 0.32 ms |

The index keeps whole keys. Short fingerprints would halve it, but a producer chooses block ids and
could make two collide.

## What the fault tests found

`SimDisk` strikes at every operation of a random workload in turn, and again during the recovery.

Our wrong guess: that syncing whatever is read back at opening makes it durable. After a *failed*
sync Linux keeps the pages readable but calls them clean. A validator that stopped on that error and
was restarted would read the record, sync nothing, and sign a receipt for a chunk that was not on
the disk. `a_failed_sync_is_not_trusted_after_a_restart` failed at its first step. Opening now writes
the unconfirmed tail again before it syncs.

Opening also padded a shortened segment with zeros, so two openings disagreed about the damage.
