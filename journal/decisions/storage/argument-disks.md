---
summary: "The full argument for R3, R10 to R12 and R22: chunks, restarts and repair."
---
# Disks

*This page gives the details of version 4 that [the manual](../../../docs/protocol.md) leaves out.*

## Keeping a chunk

A chunk must last for a day, whatever liars say and whatever happens to clocks and disks. So the relay chain itself says which chunks are owed, and until when.

- **Ticks** make availability votes expire, so that none outlives the disk that it vouches for. A tick passes when a quorum signs that 6 s have gone by, and a vote counts for four more.
  Ticks stop when the relay chain stalls, so a stall voids no certificate.
- **The floor** is the newest tick that is certainly 24 hours and 40 minutes old, by a quorum's monotonic clocks. A stall counts towards that age, but no wall clock does, nor time in which the network is switched off.
  The extra minutes cover votes that were renewed (`relay/src/ticks.rs`).
- **Records** list the blocks whose chunks are owed. Each ruling adds one. A block can be saved and never included, so `faulty`+1 of its holders can add one too.

**R3. An availability vote is signed only after the right chunk is checked and synced to disk.** The chunk stays while its block is pending or on trial,
and until the floor has passed the ticks of its delivery and of the block's last record.

The vote also names the producer's key, and the holder has that key's signature on disk with the chunk. It keeps those of up to 16 keys, and lists the block under each.
So a certificate under a key shows that any quorum has an honest validator who lists the block under that key. A gateway needs this after a change of keys, since it takes up no retired key's block.

Nothing is pruned during a stall, so after an hour of one, validators take no new chunks. Proofs expire by the same attested time after 48 hours, except that of each chain's newest final block.

## Restarts

A validator that forgot a vote could contradict it. It cannot tell a restart from a start on an old copy of its disk, so it asks its peers.

**R10. No vote leaves before it is synced to the validator's own record of votes.** This holds for votes on relay blocks, for verdicts and for [quick votes](../approval/argument-quick-proofs.md). Every verdict also passes one signer, which refuses contradictions.
Tickets and beacon shares follow from the keys alone, so they cannot contradict.

**R11. A starting validator signs nothing until a quorum, itself included, has shown it the newest signature of its own that each holds.** If its record covers them all, it resumes.
The answers also carry the newest certificates. If the highest is of view V, it cannot have voted after V+2, because a vote implies that a quorum has recorded a certificate from two views before.
So it casts no vote up to V, and in the next two views it votes only to skip.

Such a skip cannot contradict a forgotten vote to finalize. That vote leaves only once a quorum is known to have a certificate of its view, or of a later one, on disk. So the answers would have shown that view.
A block is synced before any vote for it, and a torn last write is not damage. So a network that loses power everywhere comes back by itself.

**R12. If the record of votes is missing, damaged or older than what a peer shows, the validator is *fenced*.** It signs nothing until a relay block with a fresh nonce of its own is final, and then only in later views.
Meanwhile it counts as down, and its answers do not count for R11. If the fenced leave no quorum, no nonce can become final.
They then vote by R11, once those who answered share an honest validator with every quorum. With 200 of 600 fenced, that takes all the other 400.
Those must also have voted to skip view V+1. A wiped validator may have sent an intent for it, and the intents then cannot add up and [settle](../consensus/argument-relay-chain.md#settled-blocks) a block that its skip would replace.

If none of the answering quorum can tell that a disk is old, its validator counts among the `faulty`.

## When over a third go back

If all are restored from backups of one moment, no disk shows it, and the network goes on from there. Only a proof from after the backup can tell.

**R22. A validator halts on a finalization that its own history contradicts.** That is one of another header at a height that it has, or of a greater height with no later time than its own.
It then sends no vote, also after a restart, and shows that finalization to its peers. A finalization that is merely ahead is taken as if a peer had sent it, so the validator votes in no earlier view.
If a quorum then lacks its block, they all stand still and say so, until a validator that has the block returns.

Two quorums share an honest validator, and time rises along the relay chain. So within the fault model no such finalization exists, and nobody halts, however far behind.
Anybody may post one to `/v1/relay/seal`. One that fits costs a read. Others cost a pairing, on the one core that strangers' posts share in turns.

A gateway keeps its newest finalization, and each final tip that it has proven, on disk. It gives no older tip. After its start, and whenever a poll fails or brings no new height, it shows that finalization to validators.
It passes no denial on until four have it, or `faulty`+1 if that is fewer. A starting validator shows its own too.

Validators keep headers for an hour. So a fork that has been above that height for longer is not halted, and only the tips tell a gateway of it.
A quick proof has no relay header, and halts nobody. So if all disks go back to a moment between a gateway's newest finalization and its quick proof, only that gateway's tip guards the block.

## Repair

A validator that is behind catches up before it answers clients, from a certified snapshot if need be. At every start it reads all records above the floor, and rebuilds the chunks that it lacks, newest first.
If many are missing, its peers share that work, within a daily ration for each asker. It restores proofs too, and reads its disk in the background to find damage. Until it has a block's chunk again, it counts as faulty for that block.

Operators replace the next disk when repair is done, so "done" must never come early.
**A validator whose `chunks_missing` is 0 holds its chunk of every block that it helped to save, included or not, for the rest of that block's day.** A record names the block, or the validator lists it.
That holds while liars and disks that have lost data and are not yet repaired are at most `faulty` together. A validator that is paused, off or unable to read only delays repair.
An unreadable file counts as lost after a day, or after 90 minutes if most of its store is waste. Time in which the disk reads nothing at all does not count.

Any start may be on an old copy, so all count alike. Repair waits until the votes of the validator's earlier runs have expired.
By then each block that they helped to save is pending or has a record, unless its other holders are slow. Any quorum has an honest one of those, so the validator also restores the unrecorded blocks that a quorum lists.
A list denies what it leaves out, so a validator gives all of it or none. Nor does it deny a chunk that it may yet read again.

Liars and one honest holder can record a block that nobody can rebuild. Repair gives it up once more than n−`data_chunks` validators deny holding it.
If silent validators prevent that, it [stays in doubt](../../../docs/known-issues.md#wrong-answers), unless an earlier run has noted that it never signed for it.
