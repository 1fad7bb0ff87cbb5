---
summary: "The full argument for R23, and every limit of a revival."
---
# Reviving a stopped network

*This page gives the details of version 4 that [the manual](../../../docs/protocol.md) leaves out.*

An epoch can stop for good: over a third of its disks are lost, or no release runs its version any more. No rule can then go on by itself, because the validators that are left cannot tell what the others have finalized.
So its operators found a successor, from all that anybody can prove. [The operator's page](../../../docs/upgrading.md) has the commands.

**R23. A quorum of a stopped epoch's keys closes it for one successor, which keeps every block that they can show to be final.**

1. **A validator leaves.** It stops, and cannot start in that epoch again. Only then does it read its disk.
2. **It pools its *evidence*** in a shared folder, and reports that it is present. Evidence proves itself, so anybody may add to it: snapshots, relay blocks with their notarizations or finalizations, finality proofs of both kinds, offences, and the approval certificates in its [locks](../approval/argument-quick-proofs.md).
   It may still go back. Once all are present but those whom its operator has excused, or a third and one are *bound*, it binds itself: it reports that it has left for good.
3. **The successor follows from the evidence.** The newest snapshot is replayed up to the certified relay block of the highest view that connects to it. A finality proof beyond that becomes its chain's tip.
   If chains had not arrived yet, a handover of them all by the epoch before stands in, since that never changes. Then each pending block that has a certificate becomes final, parents first, unless a third and one have voted against it. So does each that the validators rebuild and find valid.
4. **The validators agree on one choice of evidence,** by the ceremony's consensus. Each waits until all are bound, but for as many as its operator has excused. It votes for a choice only if all the evidence that it has seen gives the same successor.
5. **Each key signs that choice's closing,** and never another. The closing is one last relay header of the old epoch. Like any closing it names the successor, so verifiers follow it [as a link](argument-epochs.md).
   Its rulings call final the blocks that step 3 made final, so each of those has an ordinary proof.

The successor has the same validators. All its chains arrive at once, when the closing reaches its relay chain. Its validators serve the old proofs and chunks, from a copy that they made.
If the stopped epoch had followed a change, the one before it may still serve. The successor's genesis then says where and until when, and its validators pass such reads on.

## Why the promises hold

Liars are at most a third, as always. A validator that has lost its disk is honest, and only knows less.

**There is one successor.** Two quorums share an honest key. Agreement comes first, so liars cannot spend the keys' single signatures on different successors.
The old epoch finalizes nothing new either: a quorum has left it, and the honest ones among those never return.

An epoch may also have closed for a change of validators, and old disks do not show that. But a quorum endorsed the change, and each noted that beside its key first. So any quorum of revivers has an honest one that refuses.
The note goes only when the relay chain shows the endorsement withdrawn, and no adoption. A validator also refuses if its disk shows a closing, or if anybody hands in a proof from a later epoch.

**No final block is reverted, if one honest witness of it is left.** A choice needs a quorum's votes, and nobody votes for one that leaves out what it has seen. An honest validator counts a report only with all the evidence that it names.
Only a bound validator's report counts, and that stays true for ever, so nobody gains by showing an old one.
So a choice has the evidence of every honest validator that was bound before the vote, and every proof that was handed in by then.

Liars may hold a finalization that nobody else has seen. But a quorum voted for it, and each honest one of those has the block and its notarization on disk. That is why a notarized block counts: every notarized block of a later view descends from every finalized one.
A block can thus be lost only if each honest validator among those voters is absent or has lost its disk, and nobody hands in its proof. With whole disks that cannot happen, since any quorum holds one of them.

A quick proof may be known to one client alone. But a quorum has locked its block and each pending ancestor, with their certificates, and the relay block that includes them is finalized.
So one honest signer's disk keeps the block, together with any disk that has that relay block, and those that approved an ancestor whose lock has no certificate. Liars cannot prevent that: a certificate counts even if an approver has been disabled since, and they are too few to vote the block down.

**No invalid block becomes final.** Honest validators checked each notarized relay block, so a block that it makes final was backed, saved and approved, and had no open dispute. Only the epoch's own proofs move a tip, and not those of retired keys.
A pending block is kept only with a certificate, which an invalid one has at R6's odds. Even then it is left out if the relay chain shows that an honest validator found it invalid.
Other pending blocks are kept [only if a quorum has run them](saved-blocks-in-a-revival.md).

**No honest validator is punished, and none contradicts itself.** A punishment needs a signature on the losing side of a dispute that a certified block has ended. Signatures cover the genesis hash, so none counts in both epochs.
Retired keys could forge an earlier epoch's offence. So a validator keeps one only if its own disk has it, or those of a third and one.
The closing is signed for another round of the engine than any vote, and each key is founded in the successor once.

## Limits

- A saved block is lost unless a third and one of the validators still hold its chunks. Otherwise [the rest are rebuilt](repairing-an-estate.md).
- If validators have gone on from backups and forked a chain, its highest proven block wins, and of two the earlier. Messages that the losing blocks sent may have been taken.
- Nobody runs a block with a certificate again. So if liars have won its draw, at 2⁻³⁰, a revival that cuts its dispute short makes it final.
- If the relay block in which a block lapsed is lost, that block becomes final, unless the proof of that or of a rival is handed in.
- Liars can spoil one round of the agreement for each pending block whose certificate only they have.
- If a proof's relay blocks are lost, the blocks before it are kept, and have no proofs but those that were handed in.
- Liars who alone have the newest snapshot can withhold the proofs of its last blocks. Those blocks are kept, but may have no proof.
- Whoever can delete files in the folder can stall a revival, and can hide a team's proof. `lattice migrate status` shows whether it counts.
- The notes beside a key count as part of it. If over a third of the keys are restored without them, or their operators overrule them, a closed epoch can get a second successor, unless a team hands in a proof from the first.
- An epoch that still serves the stopped one's past is asked for two days from the change's adoption. If it had not yet learnt that its last proofs were copied, it never ends by itself.
- Versions 1 to 3 are replayed by a frozen copy of their rules, which leaves out trials. It does not punish version 1's approvers after the snapshot.
