---
summary: "The page cache hides an outage of reads, so `chunks_missing` can be 0 in one."
---

# Bug 215: The page cache hides an outage of reads

**Fixed.** It broke P60, and left the fixes of bugs 182, 183, 206 and 214 without effect on a disk that takes writes, reads nothing, and has a page cache before it.

**How it showed.** A tester who attacked those fixes ran four validators under a library that fails every read, except of pages that the process has written. That is a model of the cache, and no real device was tried.
After 22 s all four said that `chunks_missing` was 0, while each bundle was 503 everywhere. If cached reads fail too, the count stays above 0. The project's own faults all fail cached reads too.

**The cause.** To tell an outage from a bad sector, the store reads the last byte of its newest segments. But a failed read of a record appends a note of doubt, so that byte has just been written, and the cache has it.

**What was tried.** The probe was given the runtime's option `DONT_CACHE`. The tester's case, on tmpfs, broke just as before, after 22 s. Other file systems would not help: by its source, the runtime does try a direct read, but if that fails it reads through the cache, and does not say so.
The probe that holds up a start (`store/src/room/outage.rs`) uses that option on a page that it has just written, so by reading it has the same weakness.

**It was worse than first reported.** With `chunks_missing` at 0, three of four disks were replaced in turn, and three stored blocks got 404. With all four out, a new gateway believed the empty `held` lists and forked its chain.
On ext4 with every chunk cached no read failed at all, so the advice to watch the logs was unsafe. The scrub read the cache too: 64 bytes zeroed beneath ext4 stayed unseen for two passes.

**Which reads see an outage.** Measured on a loop device whose image takes writes and fails reads:

| | ext4, XFS, btrfs | ext4 with `data=journal`, compressed btrfs |
|---|---|---|
| `RWF_DONTCACHE`, or `O_DIRECT` with a fallback | no | no |
| dropping one page, then reading | no | only on ext4 |
| dropping the whole file, then reading | yes, unless it is mapped | yes, unless it is mapped |
| `O_DIRECT` alone | yes | no, and `ru_inblock` does not rise |

**The fix.** Each file has a second descriptor, for `O_DIRECT` without a fallback (`store/src/directory/device.rs`). If `ru_inblock` shows that the cache answered, the file is dropped from it and read again.
The scrub, the examination of segments and the probe of a start read so. Each store also probes every 2 s, whether or not a read has failed, and counts 7 s of silence as a failure.
A record that is bad on the device and sound in the cache is written again, since that may be the last copy. On tmpfs the cache is the disk, and reads are ordinary.

**Not chosen.**

- Refusing the file systems of the last column, with a setting to allow them. Dropping the file works on both, so no setting is needed. Its price is that in an outage their next append fails, which stops the validator.
- Opening the file for each direct read. A flood of connections could use up the descriptors, and that would pass for damage.
- One direct read for each record. A day has millions, so the records of a MiB share one.
- Direct reads of the record of votes. They would hold up votes, and its files are written anew whenever they are full.

**A wrong guess.** Rewriting what direct reads call bad seemed enough. On btrfs, after a remount, ordinary reads of a sound neighbour failed too, presumably because one large page covers both. So the second try of any read is now a direct one.

**Its limits.** Nothing sees past a cache below the kernel, or an outage that began after the last probe. Other systems than Linux read as before. ZFS and network file systems were not tried.

**The tests.** `store/devices` needs root, and runs on all five of those file systems. `store/outages` has the simulated disk. `cache_answers` and `cache_loss` in `testing/promises/caches.py` break on d7b9d78.
