---
summary: "The page cache hides an outage of reads, so `chunks_missing` can be 0 in one."
---

# Bug 215: The page cache hides an outage of reads

**Open.** It breaks P60, and leaves the fixes of bugs 182, 183, 206 and 214 without effect on a disk that takes writes, reads nothing, and has a page cache before it.

**How it showed.** A tester who attacked those fixes ran four validators under a library that fails every read, except of pages that the process has written. That is a model of the cache, and no real device was tried.
After 22 s all four said that `chunks_missing` was 0, while each bundle was 503 everywhere. If cached reads fail too, the count stays above 0. The project's own faults all fail cached reads too.

**The cause.** To tell an outage from a bad sector, the store reads the last byte of its newest segments. But a failed read of a record appends a note of doubt, so that byte has just been written, and the cache has it.

**What was tried.** The probe was given the runtime's option `DONT_CACHE`. The tester's case, on tmpfs, broke just as before, after 22 s. Other file systems would not help: by its source, the runtime does try a direct read, but if that fails it reads through the cache, and does not say so.
The probe that holds up a start (`store/src/room/outage.rs`) uses that option on a page that it has just written, so by reading it has the same weakness.

**What was not tried.** To probe only old bytes would keep a store whose old records are bad for good in an outage for ever, and such a validator denies nothing and gives no inventory. Old bytes may be cached too.
A fix needs a direct read that reports its failure, either from the runtime or beside it, and another way on file systems that have none. `testing/promises/faults.c` would have to fail it too: the runtime's direct read calls `pread`, which it does not replace.

**Meanwhile.** Before replacing a disk, an operator should also see that no other validator logs failed reads.

**The test.** `a_page_cache_does_not_hide_an_outage`, in `store/outages`, is expected to fail.
