# Bug 86: a bundle that had expired was served again once its proof was gone

**Fixed.**

**How it showed.** A final block's bundle got 410 after a day, as it should. After the second day it got 200 again, if its chunks had not been pruned yet. They go only as periods pass, so that takes a slow
relay chain, or a short retention.

**Who found it.** A second reader, who saw that the act `ageing` hurried the periods along before it demanded the 410.

**The cause.** Without the proof, a validator that still had a chunk took the block for one that was merely received. Only a final block's bundle can be over, so `Handle::bundle` rebuilt it.

**The fix.** For a block without a ruling, `bundle` now looks at the final block with its number, as `find` does. If that number's proof has had its life, the answer is "expired". If the validator is merely
in doubt about the ruling, it still serves the bundle. No chunk is deleted sooner or later than before.

**The test.** `a_chunk_that_outlives_its_proof_does_not_bring_the_bundle_back`, in `sim/retention`, fails without the fix. The act `ageing` now asks for the 410 first, and hurries only before it measures the disks.

**A test that changed.** `a_liar_who_kept_the_header_of_an_old_final_block_cannot_have_it_called_not_final` expected `no-record` for the bundle of a block that is 52 hours old. With the header in hand the
validator now says `expired`, as it already did for that block's status, and the test demands that.

**The cost.** One more look into the archive for each request for the bundle of a block that is not included.
