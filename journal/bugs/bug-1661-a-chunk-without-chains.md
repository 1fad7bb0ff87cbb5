# Bug 1661: A network without chains had a chunk to restore

**Fixed.** A new user's trial of the guide found it. For 40 s after a founding, the doctor warned of "1 chunks to restore".

**The cause.** `chunks_missing` is at least 1 until the votes of a validator's earlier runs have lapsed. Only those who started before the first relay block were spared that.

**The fix.** A holder signs only for a chain of its final state, and chains are never removed. So a start that has caught up and finds no chain has no vote to wait for.

**The test.** `a_start_in_a_network_without_chains_has_nothing_to_restore` failed before.

**The cost.** None.
