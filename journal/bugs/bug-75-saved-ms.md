# Bug 75: a block that was never saved had a `saved_ms`

**Fixed.** The field is null unless the block is known to be saved.

**How it showed.** The tester of the core protocol found it on real processes. With two of four validators down, a block that only two held had the stage `backed`, and a `saved_ms`.

**The cause.** The field was the time at which the answering validator stored its own chunk. That comes before the saving, if there ever is one. For a chunk that repair restored, it comes long after the block's end.

**The fix.** The API gives that time only from the stage `saved` on, and only if it is not after the block's inclusion (`saved_ms` in `node/src/api/reads.rs`). The schema now says which moment it is.
The moment at which the certificate was completed would be a better one, but only the backers see it, and nothing stores it.

**The test.** `a_block_has_no_time_of_saving_before_it_is_saved_nor_that_of_its_repair`, in `sim/tests/http.rs`, fails without the fix. The tester's script now holds.

**The cost.** A validator whose chunk came late, or whose clock is ahead of the leader's, gives null for a saved block. The stage is what says that a block is saved.
