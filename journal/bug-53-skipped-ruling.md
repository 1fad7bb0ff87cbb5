# Bug 53: a validator that skipped a ruling called an invalid block "received"

**Fixed in part.** A lying peer can still bring the header of a block whose ruling has had its life.

**How it showed.** A tester of the core's part killed a validator that held a block's chunk. The block was found invalid, and the validator came back by a snapshot. Synced and with
`chunks_missing` 0, it called the block `received` and `not-final` for good, and listed the offences without their proof.

**The cause.** It took a block above its chain's final tip for one that has no ruling. That rules out only a final ruling. And `/v1/offences` turned every failed search into `proof: null`.

**The fix.** Since [bug 5](bug-05-lost-proofs.md#invalid-and-orphaned-blocks) the state counts the rulings on dropped blocks, and repair fetches those that are lacking. Until it has them all, a
validator calls no block `received`, `backed` or `saved`: it gives a ruling from its peers, or says "try again". `/v1/offences` gives no null proof, since [bug 68](bug-68-evidence-expired.md) keeps the evidence for good.

**The test.** `a_holder_that_skipped_the_ruling_on_an_invalid_block_does_not_call_it_received`, in `sim/durability`, fails without the fix. The tester's script now holds. The change to `/v1/offences` has no test of its own.

**The cost.** After a snapshot or a lost disk, blocks that are not included yet get 503 until those rulings are here.

**A damaged ruling.** A second tester flipped one bit of the archive. The read that found it answered `received`, since it went by what was known before the read. Both moments now count.
`the_read_that_finds_a_ruling_damaged_does_not_call_the_block_received` failed before.

## A tester broke the fix: the ruling has had its life

**How it showed.** The holder stayed off for over two retention times, so its peers had pruned the ruling. Back and synced, it said `received`, where they said `no-record`. Its chunk had not aged meanwhile.

**The cause.** Repair believes its peers that a ruling is over, and then counts it as not lacking. The chunk was still taken as a sign of a block without a ruling.

**The fix.** When a ruling on a dropped block is skipped for good, the archive's marks note the running time. The chunks from before then are *stale*. A stale chunk gives no stage, so the peers are asked.
A lookup would still find the header, at the holder itself too. So the holder sends it with `released` set, which honest validators never did before. That is no denial, and repair uses the header as ever, but a client's lookup ignores it.

**The test.** `a_chunk_that_outlasts_a_skipped_ruling_makes_nobody_call_its_block_received`, in `sim/durability`, fails without the fix. It asks the holder and a peer, also after a restart. The tester's script now holds.

**The cost.** The marks grow by eight bytes at the first such skip. A block that is saved but not included gets "try again" if the chunks of all its holders are stale, until it is included.
A lying peer can still bring the header of a block whose ruling is over, and no validator can tell that from a block that never had one.
`a_liars_header_does_not_revive_an_invalid_block_whose_ruling_is_over` shows that, and is expected to fail.
