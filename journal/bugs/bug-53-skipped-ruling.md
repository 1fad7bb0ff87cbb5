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

## A tester broke the fix: the ruling has had its life

**How it showed.** The holder stayed off for over two retention times, so its peers had pruned the ruling. Back and synced, it said `received`, where they said `no-record`. Its chunk had not aged meanwhile.

**The cause.** Repair believes its peers that a ruling is over, and then counts it as not lacking. The chunk was still taken as a sign of a block without a ruling.

**What failed on the way.** The first fix called a chunk *stale* if it was on the disk when a ruling was skipped for good. Its holder gave no stage by it, and marked its header so that peers would not either.
That caused [bug 91](bug-91-stale-chunks-hid-a-bundle.md) and left [bug 92](bug-92-a-returning-holder-misled-its-peers.md). It did nothing about a liar who brings the header,
or about a stall of two days, in which rulings age and chunks do not. All four come from asking where a header has been. The stale chunks are gone.

## The second fix

The validator that answers now decides alone, in `validator/src/handle/forgotten.rs`, and it does not matter where the header came from. It knows how many rulings on dropped blocks have had their life. If any
has, it calls a block `received` only when one of two facts shows that none of them is this block's.

- Its parent is the final tip or pending, and the state does not name it invalid. An orphan's parent can never be included again, and the state keeps the invalid blocks until their number is final.
- Its chain's block 16 numbers earlier became final after all the forgotten rulings. No block is included further ahead than that, and each final ruling says how many blocks had been dropped.

Otherwise it asks its peers once more, and ignores bare headers (`ruling_lookups.rs`). The answer is a ruling, `no-record` if enough deny the block, or "try again". Bundles do not depend on any of this.

The count must be exact. Pruning looked for expired rulings in steps, and could miss one on a disk that had restored older ones later. It now looks at every ruling on a dropped block.

**The tests,** in `sim/durability`, each failed before: `a_chunk_that_outlasts_a_skipped_ruling_makes_nobody_call_its_block_received`, `a_liars_header_does_not_revive_an_invalid_block_whose_ruling_is_over` and
`a_chunk_that_outlives_its_ruling_in_a_stall_gives_no_stage`. So did `no_ruling_on_a_dropped_block_is_pruned_unnoticed`, in `validator/src/archive`.
`a_block_that_cannot_have_had_a_forgotten_ruling_is_still_received` holds the two facts in place.

**The cost.** There is none until a ruling on a dropped block has expired. From then on, on a chain that has not had 16 final blocks since that ruling, a block gets "try again" in place of `received`
unless its parent is the final tip or pending. For a saved block that lost to a sibling, that lasts for its day. Each such question asks every validator, within the lookups' budget.
[Bug 123](bug-123-a-losers-stage.md) has since removed nearly all of this cost. Backers say `backed` and `saved` only while they still work on the block.
