---
summary: "The relay chain in full: settled blocks, hostile leaders, traffic and time."
---
# The relay chain

*This page gives the details of version 4 that [the manual](../../../docs/protocol.md) leaves out.*

The relay chain orders small facts, called *entries*, with commonware's Simplex consensus. In each round, or *view*, one leader proposes a relay block.
A quorum votes twice, to *notarize* it and then to *finalize* it, or else votes to skip the view. Each relay header commits to the whole state, and to the *rulings*, such as "final" or "invalid", that its entries caused.
Every signature covers the genesis hash and its own kind, so none can be replayed elsewhere.

## Settled blocks

Before its vote to finalize leaves, a validator syncs it and sends an *intent* in its place ([R11](../storage/argument-disks.md#restarts)). Collectors add up a quorum's intents.
**That sum, or a finalization, *settles* the block that was notarized in its view, with its ancestors.** Nothing else does: a later certificate shows that a view is over, but it may have been skipped.

A settled block is never replaced. Any quorum shares an honest validator with the sum, and that one will never vote to skip the view. So every later proposal extends the block.
A wiped validator skips no view that could still be settled ([R12](../storage/argument-disks.md#restarts)). One on an unnoticed old disk can have forgotten its intent, and counts among the `faulty`. A validator that sees a settled block replaced stops.

Backing, saving, the draw, approval and disputes go by the newest settled state, two hops before it is final. Clients, proofs, repair and expiry go only by final states.

## Hostile leaders

An attacker who knew the order of leaders could corrupt many in a row. So [the random beacon](../approval/argument-approval.md#the-draw) reshuffles it about once a minute, while blocks are being included.
The first order follows from the genesis, of which a founder can try many. So no chain is registered or arrives before the first beacon, which takes effect ten views later.

Any leader may ignore an entry, so its sender pushes it to the next two leaders in every view, until it is final.
Each kind of entry has a guaranteed share of a block, so that a flood of one kind keeps out no other.

Liars who are needed for a quorum can notarize blocks and never finalize them. Those must not pile up, so after 32 views without a finalization, leaders only propose the last block again.

Leaders announce themselves ahead, so one that is down is passed over at once. Otherwise a view is skipped after a deadline of 1.7 s by default. A slow network needs longer, but liars must not be able to buy themselves time.
So the deadline grows only on signs that hostile leaders cannot cause alone, which `policy/src/deadline.rs` lists.

### A hurry

A third of the leaders could still waste a deadline each. A shorter one is no cure, because liars who withhold their votes could then make honest leaders miss it.
Instead, the views that follow a late one are *hurried*. A validator that lacks the block after the usual time signs a complaint, and still votes if the block comes.
Everybody skips the view once a majority has complained, or the leader has signed two proposals. Without that majority, enough honest validators have the block to pass it on.
A hostile turn then usually costs under half a deadline.

## Traffic

Votes from everybody to everybody would grow with the square of the network. So above 64 validators, votes go to three *collectors*, who add them up and broadcast the certificate.
A vote that brings no certificate goes to more collectors.

A leader cannot send a large block to everybody either. It erasure-codes the block, and other validators pass the pieces on, so that among ten or more nobody sends over six times a full block. Whoever still lacks it asks random peers.

A validator fetches a certificate for each view since its newest finalization. So if it is over 256 views behind, it first asks a quorum for their newest certificates, and takes the finalization before the others.

## Time

*Relay time* is the leader's timestamp, and it never falls. A leader must not be able to rush it, so a validator votes for a block only if its time is at most a second ahead of the validator's clock,
or no further past a recent block's time than the validator has waited since. The second case keeps a validator with a slow clock voting.
One that starts with a slow clock goes by the time that `faulty`+1 peers have reached. A clock that is wrongly ahead would do lasting harm, so a jump forward is believed only after a minute, or once the relay chain has stalled.
