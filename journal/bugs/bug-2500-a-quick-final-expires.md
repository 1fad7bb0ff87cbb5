# Bug 2500: a block that was final by its quick proof is later called expired

**Fixed.** No release had it. `it_stays_final_although_its_ruling_has_expired_unseen` tests it.

1. A gateway calls a block final on its quick proof, and is killed before the ruling.
2. Two children become final, and the block's proof expires.
3. The first starts. It calls the block `expired`, and gives 410 for its repeat and for its quick proof.

**The cause.** Only a ruling ends a post as final. The post expires, which lifts the log's horizon, and `forget_quick_proofs` then drops the proof.

**The fix.** A quick proof of the post or a descendant ends it as final once its ruling has expired, and that record is kept as long as a ruling's. The proof itself is then no longer served.
