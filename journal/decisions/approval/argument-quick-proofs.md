---
summary: "The full argument for R24: the quick proof."
---
# The quick proof

*This page gives the details of version 4 that [the manual](../../../docs/protocol.md) leaves out.*

An approved block needs another pass through the relay chain to be ruled final, which takes about ten hops and a leader. A quorum can promise that ruling in three hops, without a leader.
The sum of their signatures is the *quick proof*. It is a finality proof, and the relay chain's own always follows it.

1. The block's two backers get its [approval certificate](argument-approval.md#the-draw). They add the approvals up themselves, and collectors send them theirs, since liars can approve to collectors alone.
2. If a client waits there, on `/v1/blocks/{id}/quick-proof`, a backer shows the certificate to everybody.
3. Each validator answers with its *quick vote*, and the backer adds a quorum of them up.

If both backers lie, a third and one are silent, or short of CPU while approvals take 5 s, or the block is accused, no quick proof comes. The block then takes the usual way, and has lost no time.

## The rule

**R24. A validator casts a quick vote on a block only if all this holds for the block and for each ancestor that is still pending:**

- It is included in a finalized relay block. One that is only [settled](../consensus/argument-relay-chain.md#settled-blocks) does not do, for an ancestor's ruling either.
- The validator has verified a certificate for it by R6, or has applied a relay block that approves it.
- The validator knows of no dispute on it, counting relay blocks that it has only voted for.
- It has not found the block invalid or late, and first saw it included under 10 s ago.
- The block was included after the validator's start, as a nonce on the relay chain shows.
- Its *lock* on the block is synced to disk (R10), with the certificate.

**It never votes against a block that it has locked, or calls it late.** A validator whose disk was empty, damaged or found to be old may have lost locks. So it calls no block late that was included before it came back, and keeps that height on disk.

## Why the relay chain must agree

A block ends without being final only if `two_thirds` vote against it or call it late, or do so to an ancestor. Any `two_thirds` share an honest validator with the quorum that signed, since `quorum` + `two_thirds` > n + `faulty`.
That validator has locked the block and each ancestor that it did not see final. Nor has it spoken against them before:

- A verdict is on its disk before it leaves, and it signs no block that it found invalid.
- It calls only blocks late that are 20 s old, and signs only those under 10 s. It may have forgotten a call from before its start, but it signs no block of that time.

So a proven block is never dropped. It has a certificate, so it is valid but for R6's odds, and checkers and collectors go on until the relay chain has it approved.
They must, since the relay chain refuses a certificate once one of its signers is disabled. Signers also take turns to submit theirs.

| what happens | outcome |
|---|---|
| An accusation is notarized first | Over a third have voted for it and refuse, so the block waits for its dispute. |
| An accusation lands after the proof | The dispute runs, upholds the block, and disables the accuser. So **a proven block can be seen disputed.** To close the dispute by the proof would give a lying leader free accusations. |
| A lying leader shows an accusation to a third, and its view is skipped | They refuse all the same. Each also passes one such accusation on to the next leaders, so the accuser is disabled, unless a lying leader first makes the block final. |
| A signed block overruns its time | It may be unable to lapse, and runs to its end. Only its chain waits. Its approvers ran it within 10 s. |
| A slow block is pending while a disk is replaced | That validator does not call it late. If the others are too few, the block runs to its end. |
| Liars win a draw, at 2⁻³⁰ | The invalid block becomes final, or its dispute stays open, since signers who find it invalid only raise an alarm. Signers who have lost their disks may vote against it, so more than a third of liars and lost disks together could then have it dropped. |
| An old disk goes unnoticed | Its validator counts among the `faulty`, as under R12. |
| The validators change | A chain moves only with nothing pending. A quick proof has no anchor, so a later genesis refuses it. Keep the relay chain's proof. |
| The network stops before the ruling | The locks hold the certificates, from which [a revival](../epochs-and-versions/argument-revivals.md) keeps the block. |

A quick vote is no verdict. It counts in no dispute, and is never punished.

## What a reader sees

The ruling comes about half a second after the proof, and later under attack. Messages, archives and epochs use only that.

A current read misses no quick proof. If it finds pending blocks, its server asks every validator at `/v1/locks` which ones it may have locked. If a quorum names none of them, none had a proof, since two quorums share an honest member.
Otherwise the read waits for the ruling, and gives 503 after 12 s. The honest are a quorum, so liars alone cannot make it wait. A validator that has lost its locks names every block that was included before it came back.
