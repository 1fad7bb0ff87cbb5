# Bug 144: Chunks in an older format were taken for missing, and nothing said so

**Fixed.**

**How it showed.** A tester found it on real processes, by starting the new program on data from before the fixes of bugs 120 and 129. Every final bundle got 503, while `chunks_missing` was 0.

**The cause.** Those fixes changed what is stored, and kept the versions, since nothing has been released. But a test network is upgraded too.

**The fix.** The stores of chunks and of rulings have version 2, so such a directory is refused, with both versions named.

**The test.** `a_store_in_an_earlier_format_is_refused` in `validator/src/start.rs` opens stores of each version that was in use, and fails if one is accepted. For a future change, only a reader of `golden/` can see that a version should be raised.

**What it cost.** Older data directories cannot be used.
