# Bug 53: a validator that skipped a ruling called an invalid block "received"

**Fixed.**

**How it showed.** A tester of the core's part killed a validator that held a block's chunk. The block was found invalid, and the validator came back by a snapshot. Synced and with
`chunks_missing` 0, it called the block `received` and `not-final` for good, and listed the offences without their proof.

**The cause.** It took a block above its chain's final tip for one that has no ruling. That rules out only a final ruling. And `/v1/offences` turned every failed search into `proof: null`.

**The fix.** Since [bug 5](bug-05-lost-proofs.md#invalid-and-orphaned-blocks) the state counts the rulings on dropped blocks, and repair fetches those that are lacking. Until it has them all, a
validator calls no block `received`, `backed` or `saved`: it gives a ruling from its peers, or says "try again". `/v1/offences` gives no null proof, since [bug 68](bug-68-evidence-expired.md) keeps the evidence for good.

**The test.** `a_holder_that_skipped_the_ruling_on_an_invalid_block_does_not_call_it_received`, in `sim/durability`, fails without the fix. The tester's script now holds. The change to `/v1/offences` has no test of its own.

**The cost.** After a snapshot or a lost disk, blocks that are not included yet get 503 until those rulings are here.

**A damaged ruling.** A second tester flipped one bit of the archive. The read that found it answered `received`, since it went by what was known before the read. Both moments now count.
`the_read_that_finds_a_ruling_damaged_does_not_call_the_block_received` failed before.
