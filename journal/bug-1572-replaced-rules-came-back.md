# Bug 1572: a replaced module came back after 16 blocks under the new one

**Fixed in part.** The test of the rules of version 3 found it with a hostile producer. It took new limits and then an upgrade, both without `--from`.

**The cause.** A block ended only the outgoing rules that it could have named itself. Limits spare blocks beyond the window, so their sets outlived the upgrade's first block.

**The fix.** Each set notes the order that displaced it. A block that passes over a set shows that its signer knew that order, so all sets up to that order's end. To end every set would drop the blocks that later limits spare.

**What is left.** Version 2 keeps its rule. And sets that cross a change of validators count as displaced one by one, so an order's later span can outlive that block, for one queue at most.

**The tests** are `a_block_under_an_upgrade_ends_what_earlier_limits_spared_and_not_what_later_ones_did`, and `no_mix_of_orders_that_name_no_block_drops_a_queued_one` for the other side. It costs nothing.
