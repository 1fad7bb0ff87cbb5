# Bug 5: replacing disks in turn lost the proofs that were 25 to 48 hours old

**Fixed.** Final proofs come back, and so do the rulings on invalid and orphaned blocks.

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
retention of 200 s, since time switched off no longer ages anything, and then until the files of the chunks are gone.

**The cost.** Two more kinds of message, and one more record in the archive for each period. After a lost disk at full load, repair verifies 100 proofs
a second for five hours. A restored proof gets a whole life, so a new disk holds up to twice as many for two days. A proof that is lost everywhere keeps
`chunks_missing` above 0 until a later one has had its life.

## Invalid and orphaned blocks

Their rulings had no number, and came back only with their chunks. After every disk had been replaced, such a block was `unknown-block` or `no-record` from its 25th hour.

The state now counts these rulings, and each ruling carries the count as `dropped`, under its proof. They are thus one more *series* beside each chain's final blocks, and the same two
numbers, the same walk and the same question to peers cover them. A block can be dropped twice, so its number keeps a whole record, and its id keeps the later ruling.

Two other ways were thought through and not built. Lists from peers prove nothing about what they leave out, and liars can pad them. Serials need no new field, but blocks do not end in
their order, so no one number says which are over, and every final block would need one more record.

`replacing_disks_in_turn_keeps_the_ruling_on_an_invalid_block` failed before. `the_ruling_on_an_invalid_block_is_missed_until_it_is_over` shows that repair waits for such a ruling,
and stops when it is over. Each proof and the state are eight bytes longer, so every root has changed. An id is now `no-record`, and not `unknown-block`, once any ruling has had its life.
The proof that a dispute *upheld* a block ends nothing, and is kept only as evidence ([bug 68](bug-68-evidence-expired.md)).

## The second reading

Broken three times, and fixed. Each test failed before.

- A new disk saved what its peers had said is over only when it next pruned. If every disk was replaced and all then restarted, nobody could say it any more. Repair
  was then not done, and reads by id got "try again", until a later proof had had its life, and so for good on an idle chain. The marks are now saved in the tick in which they move:
  `new_disks_remember_which_proofs_are_over_when_all_restart_at_once`.
- Pruning looks for proofs that are due in steps, and could pass by a chain's tip if older proofs had been restored later. The tip then never became "expired":
  `the_proof_of_a_tip_is_not_pruned_unnoticed`.
- The event loop verified every proof that a lookup brought, and a forgery cost its sender nothing. With clients' lookups, 200 liars could have it verify about 4,000 a second.
  A peer's records are now ignored for 30 s after a forged one: `a_peer_that_forged_a_record_has_none_verified_for_a_while`.

By reading, 200 liars of 600 can neither stop the walk early nor keep it from ending: 201 must agree, and the 400 others suffice. Genuine old proofs that liars give to clients'
lookups are still verified on the event loop, up to 500 a second, as before this fix. That was not measured.

**Who found it.** The review of commit 5a09828.
