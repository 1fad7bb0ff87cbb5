# Bug 4014: nothing repaired the chunks and proofs from before a revival

**Fixed.** It takes a migration or a revival, and then disks that are replaced in turn. An outside tester who recorded clients' requests showed it. The manual had told operators to replace no disk for two days.

**How it showed.** A stopped network with whole disks was migrated. Three of its four disks were then replaced, each once the last passed `/readyz` with no chunk missing. Final bundles that were minutes old got 410 everywhere.

**The cause.** `migrate join` wrote the folder `estate` once, and the validator only read it. Repair goes by the relay chain's records, and a successor's has none of those blocks.

**The fix.** Each start compares its estate with its peers', fetches the proofs that it lacks, and rebuilds its chunks. `chunks_missing` counts them, and `/readyz` waits. The running validator looks for damage, and for a file that was removed or cut, and mends those too. [The decision](../decisions/epochs-and-versions/repairing-an-estate.md) has the options, the costs and the limits.

**Tests.** `revived_disks_are_replaced` on real processes, and `crates/node/src/api/estate/tests` on a paused clock.
