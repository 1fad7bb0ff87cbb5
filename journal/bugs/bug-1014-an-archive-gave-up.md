# Bug 1014: After a long stop, an archive denied blocks that it held

**Fixed.**

**How it showed.** The test of the clients at 17f47d9e found it. A gateway was stopped under load until its proofs had expired. Its history then ended with 410, although the bundles were in its archive.

**The cause.** Expired blocks are proven by the next one. Before the gateway had learned the tip, it took its old final number for evidence that there was none, and gave them up.

**The fix.** They are settled only once the next block is kept. There always is one, since a tip's proof never expires.

**The test.** `blocks_are_not_given_up_before_the_tip_is_known`, in `gateway/tests/gateway/archives.rs`.

**What it cost.** If no validator gives the tip's proof, such blocks count as behind, and not as lost, until the chain's next block.
