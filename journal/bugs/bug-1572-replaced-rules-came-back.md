# Bug 1572: a replaced module came back after 16 blocks under the new one

**Fixed.** The rest was only in version 2, which [no longer runs](../decisions/epochs-and-versions/one-version.md). The test of the rules of version 3 found it with a hostile producer. It took new limits and then an upgrade, both without `--from`.

**The cause.** A block ended only the outgoing rules that it could have named itself. Limits spare blocks beyond the window, so their sets outlived the upgrade's first block.

**The fix.** Each set notes the order that displaced it. A block that passes over a set shows that its signer knew that order, so all sets up to that order's end. To end every set would drop the blocks that later limits spare.

**Across a change** the sets keep those notes. Version 2 has none, so an arrival infers them: a set belongs to the order of the one before it if it has the same module with other limits, begins after it, and no later rules have that module.
To join all adjacent sets would drop a queue that later limits had spared.

**What is left.** Version 2 keeps its rule, and `a_block_ends_all_that_an_upgrade_displaced_under_version_2` is expected to fail.

**The tests** are `a_block_under_an_upgrade_ends_what_earlier_limits_spared_and_not_what_later_ones_did`, and `no_mix_of_orders_that_name_no_block_drops_a_queued_one` for the other side.
Their twins for a change are `a_block_ends_all_that_an_upgrade_in_the_last_epoch_displaced` and `no_queue_that_version_2_would_take_is_dropped_by_leaving_it`. It costs nothing.
