# Bug 2500: a block that was final by its quick proof is later called expired

**Open.** No test has it yet. Nothing is lost, since `expired` says that the block may be final.

1. A gateway calls a block final on its quick proof, and is killed before the ruling.
2. Another gateway has two children made final, and the block's proof expires.
3. The first starts. It calls the block `expired`, and gives 410 for its repeat and for its quick proof.

**The cause.** Only a ruling ends a post as final. The post expires, which lifts the log's horizon, and `forget_quick_proofs` then drops the proof.

**The cure** is to let a quick proof of the same line end an expired post, and to keep its record as long as a ruling's.
