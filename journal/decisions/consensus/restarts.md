---
round: 1
topic: "The relay chain and the node"
summary: "One record of our own takes the place of the engine's journal, and a validator that has lost it is fenced."
---

# Restarts

A validator must never sign two things that contradict each other, whether it was killed, lost
power, lost its disk, or was restored from an old backup (R10 to R12). The engine journals its
votes, but the experiment in `experiments/relay-engine` found that it cannot tell an empty or stale
disk from a new one. Reading its source added that it panics on a journal that it cannot replay,
which for an operator is a crash loop.

## One record in place of the engine's journal

| Option | Syncs a view | Damage |
|---|---|---|
| The engine's journal, a file for each view | 8, and a new file (traced in the experiment) | A panic, or a silent cut |
| That journal mapped onto one file (not built) | Still one for each thing journaled | The same |
| **Our own record; the engine's journal in memory** | 2, one for each vote | Seen, and fenced |

The record (`engine/record.rs`) is one checksummed value of about a kilobyte: the newest
finalization, and our votes and the certificates above it. At a start the engine's journal is
rebuilt from it. Certificates need no sync of their own, and ride along with the next vote. The
block itself takes a third sync, which runs while the notarize votes travel.

Holding back only votes would not do. The engine puts its own vote into certificates that it
assembles, so a certificate, a resolver's answer or a seal could carry an unrecorded signature out.
So everything that the engine says waits in one queue behind the sync.

## The gate is in the signer

The first plan was two engines: one that cannot sign while fenced, then a fresh one. It turned out
that the engine accepts "no signature" from its scheme at any time. So there is one engine, and the
scheme signs only from a given view (`engine/scheme.rs`). A starting validator follows the log
while it waits for its answers.

After a fence that view is M + 1, where M is the view of the *finalization* that made the nonce
final. The view of the block that holds the nonce would be wrong: a block that is final only
through a descendant may also have been nullified, so later views may have begun before the nonce
existed. M was finalized, so it was never nullified, and nobody left it before the nonce existed.
The engine's option to vote ahead of its view is turned off for this reason.

## What peers can show

With collectors, most peers never see a given vote. Each keeps, for every validator, the newest
vote of each kind that it was sent, and the newest certificate of each kind that names it. The
starting validator checks its own signature on anything that its record lacks, so a liar can fence
nobody, and costs it a few signature checks.

- The very last vote may be known to three collectors only. So once a quorum has answered, the
  other connected peers get 300 ms more. That is what catches a rollback inside one stalled view.
- Answers also carry the peer's newest finalization, and the validator signs only above it. So even
  a rollback that nobody saw cannot contradict itself in a view that is over.
- Peers keep certificates on disk, and single votes only in memory. If a validator is rolled back
  *and* all who hold its last vote restart or are silent, and no certificate names it, nobody sees
  it. That is the case that R12 counts among `faulty`. [Bug 12](../../bugs/bug-12-old-disks.md) has since closed most of it.

Everybody asks everybody: 720,000 messages when 600 start at once, which at the mesh's 70 µs each
is an estimated 50 CPU-seconds, once.

## Do the tests notice?

`cargo test -p lattice-consensus` cuts the power at each of 24 successive disk operations, everywhere at
once at several stages of a block, wipes, rolls back and rots disks. A witness reads every vote and
certificate. We broke the code in five ways, to see the tests fail:

| Broken on purpose | Tests that failed, of 25 |
|---|---|
| Votes leave before the sync | 3 |
| Own votes are not replayed | 2 |
| The block is not synced before the finalize vote | 3 |
| Single votes are not taken as evidence | 1 |
| The signature on evidence is not checked | 1 |

## Limits

If more than a third are fenced at once, no nonce can become final, and the log stops for good.
A validator that is fenced while the log is stalled stays fenced until the others move it.
