# Bug 2640: a revival forgets the epoch before the one that it revives

**Fixed,** as [bug 2603](bug-2603-a-revival-forgets-the-epoch-before.md), which is the same. The case `revived_after_a_change` showed it.

1. Four validators make three blocks final.
2. The validators change. The new ones give those blocks' statuses, proofs and bundles, which they fetch from the old ones.
3. The new validators stop, and `lattice migrate join` revives them. No disk is lost, and the first epoch still runs.
4. The revived validators and the gateway now answer 410 `no-record` or `expired` for all three blocks, which are seconds old.

So a saved block cannot be rebuilt within its day, and a client is told that a final block may never have been saved.
A gateway without an archive cannot get the bundle at all. Only the first epoch's own ports still give it.

The act `from_3` found it, in its first run: a handover from version 3, and then a revival. 157 of 1,094 blocks failed the audit.
Changes and revivals had each been tested, and a revival only in a network's first epoch or after another revival.
