# Bug 68: after 48 hours nobody had the evidence against a disabled validator

**Fixed.** The proof behind an offence lasts as long as the disabling, which is for good, and survives the replacing of disks.

**How it showed.** The tester of the core protocol found it on real processes, with two lying backers and a retention of 20 s. Once the ruling's proof had had its life,
`/v1/offences` gave `proof: null`. `lattice verify --offences` then rejected the whole list for the rest of the network's life, and new evidence with it.

**The cause.** A dispute's ruling had the same deadline as any other. The proof that a dispute upheld a block was not repaired at all.

**The fix.** The state names the serial of each offence's block, so it says which proofs there must be. The archive keeps each in a record of its own
(`archive/evidence.rs`), and writes it again whenever pruning would drop it. An endless deadline would be simpler, but the latest deadline tells a new run its running time.
Repair asks peers for what lacks, with the new `Query::Dispute`, and counts it in `chunks_missing`. `/v1/offences` gives all of the evidence or 503, and never a null.

The record goes by serial and not by id, since a block can be included twice and only one of its rulings fits the offence. Upheld rulings that disable nobody are no longer kept, as nothing read them.

Putting the proof into the state was not tried. A ruling's finality certificate comes after the state that it would have to be in, and differs between validators.

**The tests.** In `sim/tests/durability/evidence.rs`, for lying backers and for a false accuser: the evidence verifies after 52 hours, after every disk has been replaced, and after
52 hours more. A third test shows that repair is not done without it. All three fail without the renewal and the repair. The tester's script now holds.
`the_ruling_on_an_invalid_block_is_missed_until_it_is_over` now expects exactly two missing records where it expected one, since its ruling is also evidence.
It also caught a first version, in which restored evidence gave an expired ruling a new life under its id.

**The cost.** One more kind of lookup. One record for each dispute that disables somebody, and so at most one for each validator, with a synced write every two days.
If every copy were lost, `chunks_missing` would stay above 0 and `/v1/offences` at 503.
