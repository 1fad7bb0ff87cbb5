# Bug 4024: an archive denied the rules of a block that it had just called final

**Fixed.** An outside tester who checked recorded runs found it. After `wait=final`, or after a follower's pause, `rules?number=N` got the lasting 409 `stale`, and 200 a moment later.

**The cause.** The archive went by the core's final tip, found the block not final, and left it to the network. That went by a newer tip.

**The fix.** With an archive, `stale` only means that the block is final. Its header then names the hash, and the rules come from the archive or from the validators. While the archive is still fetching them, the answer is 503. Such a read can take two more round trips.

**The test** is the case `rules_go_by_their_hash`.
