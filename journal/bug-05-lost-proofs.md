# Bug 5: replacing disks in turn lost the proofs that were 25 to 48 hours old

**Fixed.**

**How it showed.** On real processes, each disk was replaced after the last had reported `chunks_missing` 0. The proof of a block that had become
final 30 hours before was then gone everywhere.

**The cause.** A proof came back only with its chunk, and chunks live half as long. A validator that jumped to a snapshot also never fetched the
proofs of blocks whose chunks it had.

**The fix.** A chain's final blocks are numbered without a gap, so the state says which proofs there must be. The archive keeps two numbers for each
chain (`archive/coverage.rs`): up to which its proofs have had their life, and up to which the rest are here. They are saved in the archive itself, and any
damage to it has them all checked again. `recovery/proofs.rs` looks up what lacks, and counts it in `chunks_missing`. It gives no proof up for
lack of an answer.

A new disk cannot tell by any clock where to stop. Nor can it stop at the first proof that nobody gives, since liars can serve them back to genesis, and
honest peers may have skipped one. So it asks everybody which proofs they have let go, and takes the number that `faulty` + 1 have reached.

**The tests.** In `sim/tests/durability/proofs.rs`: `replacing_disks_in_turn_keeps_the_proofs_that_outlive_their_chunks_and_no_older_one`,
`repair_is_not_done_while_a_proof_is_missing` and `a_damaged_proof_comes_back_although_its_chunk_is_gone`, which all fail without the fix. In the
validator's library, `recovery/proofs/tests.rs`. On real processes the case `lost_proof` of `testing/promises/cases.py` holds. It now waits out a
retention of 80 s, since time switched off no longer ages anything.

**The cost.** Two more kinds of message, and one more record in the archive for each period. After a lost disk at full load, repair verifies 100 proofs
a second for five hours. A restored proof gets a whole life, so a new disk holds up to twice as many for two days. A proof that is lost everywhere keeps
`chunks_missing` above 0 until a later one has had its life.

**What is left.** The ruling on a block that was found invalid or orphaned has no number, and still comes back only with its chunk.
