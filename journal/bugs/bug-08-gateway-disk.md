# Bug 8: a gateway could lose a block that got 200, and hung on a full disk

**Fixed.**

**How it showed.** By reading, and then in the tests below, which were written first and failed.

**Causes.** Twice the gateway took what it *saw* in a folder for what was *synced* there.

- Killed between a block's rename and the folder's sync, it found the block at its next start and answered the retry with 200. A power cut then took the block.
- Before it takes a block again, it removes the record of that block's earlier end. If that sync failed, or a kill came first, the retry saw no record and skipped the sync. After a power cut the record was back, and the start removed the block.

And a burial holds the lock that posts need until it is on disk, so on a full disk they waited for ever.

**Fix.** A start syncs both folders, and those above them, before it reads. Every acceptance syncs `dead`.
While any disk work is being tried again, the gateway is not ready and posts get 503, which names the disk.

Two more of the kind were found on the way. A failed write removed its target, even the old `final` or a record
that an earlier try had made; now only a block that was not accepted is removed. And if that removal failed too, a sibling could be
accepted beside it, and a start kept either; now no block is taken until the removal is synced. That last one has no test, as the model cannot fail a removal.

**Tests.** `gateway/src/disk/tests.rs` and `gateway/tests/gateway/disks.rs`. They use `lattice_files::testing`, which kills or fails
a folder's sync, and puts a folder back to its last one. No real power was cut.

**Cost.** One more sync of a folder, usually a clean one, for each block.

## The second reading

It held, by reading: a kill, a failed sync and a power cut were put between the steps of accepting, burying, finalizing and starting. The removals that are not synced can only bring back a block that has ended, and it ends again.

**Who found it.** The review of commit 5a09828.
