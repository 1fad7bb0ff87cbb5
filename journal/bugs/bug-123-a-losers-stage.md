# Bug 123: a block that lost to a sibling can get "try again" for as long as its chunks are kept

**Fixed.** No answer was wrong, and the bundle was served.

**How it showed.** It was reported as a lead: the status and the proof of such a block are 503 for good. In the simulator, a loser was `received` while no ruling on an invalid block had expired.
After one had, it got "try again" at once and after 14 hours, and `no-record` after 28, when its chunks had gone. So it ends, but late.

**The cause.** It is the cost that [the second fix of bug 53](bug-53-skipped-ruling.md#the-second-fix) names. The state forgot a chain's invalid blocks once their number is final.
From then on a validator could not tell a loser from an invalid block whose ruling is over, unless the chain had 16 final blocks between that ruling and the loser.

**The first fix,** in `relay/src/chain.rs`. The state names each chain's 64 invalid and orphaned blocks with the highest numbers, and keeps the highest number of one that it had no room for.
A block above that number which is not named has never had a ruling, and is `received`. One that is named, and whose ruling is over, gets `expired`, as in [bug 122](bug-122-invalid-after-its-ruling.md).
At or below that number, the two facts of bug 53 decide as before.

**Not chosen.** The highest dropped number alone would not cover the sibling of an invalid block. A validator's own memory is lost at each restart or snapshot. To keep every id would let liars grow the state for ever.

**The tests.** `a_block_that_lost_to_its_sibling_keeps_its_stage` and `a_loser_is_told_from_its_invalid_sibling_once_their_number_is_final`, in `sim/durability`, fail without the fix.

**What it cost.** 12 bytes of state for each chain, and up to 2.5 KiB for one that has had blocks dropped. Every state root has changed. Snapshots and the peer protocol have version 2, so older directories and peers are refused.
The peer protocol's version also covers the new field of inventories.

**Its limit.** A loser still got "try again" if over 64 blocks of its chain were dropped at its number or later, and the chain had no 16 final blocks between the last expired ruling and the loser.
That takes at least five invalid blocks, each signed by the chain's own producer and backed by two liars.

**The second fix.** The state names every dropped block above a chain's final tip, and each final ruling commits to those of its own number. So the answer is exact for as long as the winner's proof is kept.
[Proven stages](../decisions/reads/proven-stages.md) has the options. `a_loser_is_told_from_any_number_of_dropped_siblings` drops 80 blocks.

**Who found it.** A tester of the clients listed it as a lead, and a developer reproduced it.
