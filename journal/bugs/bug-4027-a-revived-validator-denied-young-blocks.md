# Bug 4027: a revived validator gave 410 for young final and stored blocks

**Fixed.** An outside tester of the operator's tools found it.

**How it showed.** One new disk was still being repaired when the network stopped. After the revival that validator was ready, and called half of the final blocks expired. One flipped bit in `estate/index` did the same. A validator that was merely stopped first denied the blocks that the others stored after that.

**The cause.** `migrate join` called a copy whole if its proofs had no gap, and such a validator then denied by itself whatever it did not find. One disk cannot know what it has missed. And the index had no checksum.

**The fix.** That mark is gone. A validator denies a block only if a quorum's lists, which it has read in this run, lack it too, or if a quorum denies it now. The index has a checksum, and is rebuilt from the records if that fails. A record that cannot be read is asked of peers, and never denied.
A ruling that orphans a block is checked against the final block of its number, since a disk that was behind may not know that it became final later.

**The cost.** Until a start has read its peers' lists, each read of an unknown block asks all of them. [The decision](../decisions/epochs-and-versions/repairing-an-estate.md) has the rest.

**Tests.** `a_validator_denies_only_what_its_peers_lack_too`, `damage_to_the_index_costs_no_record`, `an_orphan_that_became_final_later_is_final_on_a_disk_that_missed_that`, and the case `revived_disks_are_replaced`.
