# Bug 4020: after a revival, a gateway on an empty disk signs siblings of stored blocks

**Fixed.** An outside tester of the operator's tools found it.

**How it showed.** Blocks were stored, and the network was revived while their gateway lost its disk. Their bundles were still served, but the gateway was ready at once, and gave their numbers to new posts (P89, P53).

**The cause.** A gateway asks each earlier epoch which blocks it holds, and took a revived one for retired. Nor could the successor have answered: its estate kept headers without their producers' signatures, which tell them from a liar's.

**The fix.** `migrate join` writes the signed headers above each chain's tip to `estate/held`. The successor lists them with `held?revived=true`, and the gateway takes them up like any others.

Two things differ from a running epoch. A disk that was lost gives an empty list, since over a third may be lost, and a quorum must still answer. Any quorum has a holder of each block that can be rebuilt. And a successor never denies a young bundle of which a chunk is left. So the gateway counts the holders itself, or one stray chunk would stop its posts for a day.

**The cost.** A gateway's start in a revived epoch reads one more round of lists. It waits up to 2 s for silent validators.

**What remains.** Repair does not bring these lists back, so a block is missed if nearly all its holders are replaced before its gateway starts. Nothing lists the blocks of versions 1 to 3, or those of a closed epoch before the revived one.

**The tests** are `a_bequest_lists_the_stored_blocks_with_their_signatures_also_through_a_second_revival` and `stored_blocks_are_listed_by_pages_and_a_damaged_list_denies_nothing`. Only the long tier tests the gateway's part, with the cases `stored_before_a_revival` and `too_few_chunks_hold_no_place`.
