---
summary: "Repair had no room for saved blocks of a slow chain, and did not end."
---

# Bug 198: Repair had no room for saved blocks of a slow chain

**Fixed.** No bundle was lost, and the count was true. But the operator could not replace the next disk for a day.

**How it showed.** A chain that may make one block a day had 16 versions of its next block saved, with two rolling restarts in between. A wiped validator restored 12, and stayed in doubt. Nobody lied.

**The cause.** Since bug 27, repair stores a chain's blocks without a ruling no faster than holders take them. But holders take a burst more, and forget their count at each restart.

**The fix.** While its disk is not whole, a validator remembers who lists each block that had no room. Once two thirds less one have, it stores the block and charges nobody.
About half of the honest validators have then found room for that block, so liars and a producer can at most double what the chain takes. Lists are read a few at a time, which is why the listers must be remembered.

**Not chosen.** A third and one listers would let a producer give each honest holder another block, and have everybody copy them all. A deeper bucket would only move the limit.

**The test.** `a_block_that_two_thirds_hold_is_restored_although_its_chain_has_no_room` in `validator/src/recovery/unruled/tests.rs`.

**What it cost.** Up to 4,096 sets of listers in memory during a repair, and the factor of two above.

**What is left.** If validators that signed for such a block now hide it, too few list it. It stays in doubt until it expires, and only its chain's own producer can bring that about.
`a_saved_block_without_room_is_restored_although_a_third_deny_it` is expected to fail. A third and one listers are then all that an honest block has, and they are also what the attack above has.

**Who found it.** A tester of the core, on real processes.

## With held records

[The rate is now enforced once,](../decisions/storage/ticks-and-records.md) when a block gets its record, and repair restores every record. Blocks over the rate wait for theirs, and their holders go on voting.
`more_blocks_than_a_chain_has_room_for_are_all_restored` saves 150 in three bursts, and then replaces every disk.
