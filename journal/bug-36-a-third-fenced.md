# Bug 36: with a third fenced at once, the network stops for good

**Open.** With over a third, no automatic way out is safe. Exactly a third waits for the fix of bug 12. A stopped network now still serves what it holds.

## How it shows

A fenced validator signs again only once a nonce of its own is final, which takes a quorum of the others. Wipe two
disks of four at once, and no quorum is left. `the_relay_chain_goes_on_after_two_of_four_have_lost_their_disks_at_once` shows
it, and is expected to fail.

## Why they cannot just go on

The obvious cure is to ask everybody, and to go on from the newest block that anybody shows. Call the wiped
validators A and B, and the others C and D.

- In one history all are honest, and the last final block is at height h.
- In another, C was cut off at h, while A, B and D finalized h + 1 and a client got its proof. Then A and B were wiped. D lies,
  and says that h is the last.

A, B and C have the same disks and hear the same words in both. So any rule that lets them go on in the first
makes them finalize another block at h + 1 in the second, with only one liar among four. The same holds at any size, once the wiped validators and
`faulty` liars make a quorum. Waiting does not help, since the liars can keep it up for ever.

A way out must therefore trust something more: that fewer lie, or that the operators know the last final
block. That is a decision for people, and nothing supports it yet but founding a new network.

## Exactly a third

The argument holds for two of four, and for 201 or more of 600. A second reader saw that it does not cover exactly 200 of 600, which stops the network too: they and 200 liars are one short of a quorum.
So every quorum has an honest member among the other 400. That leaves two cases.

- **One of the 400 is silent. Then no way out is safe.** It may be the only honest validator that knows the last final block, while 200 liars deny that block and the other 199 were cut off. That is the second history above.
- **All 400 answer. Then there is a way out, which is built but not in use.** Their answers bound what a wiped validator can have voted, just as a quorum's do for an old disk, so it could vote by that bound until its nonce is final.
  But it must then vote to skip two views that it may have voted to finalize. With 200 such validators and 200 liars, that could fork the relay chain.
  It is safe only with the fix of [bug 12](bug-12-old-disks.md#what-is-left), so both are in [one patch](../experiments/intents/README.md), where its tests pass with 6 and 15 validators.

## A network that has stopped

A validator that kept running served its proofs and bundles. One that restarted stayed `starting` for good and refused every read, so after a power cut nothing could be got out of the network.
Nothing said why, either.

A validator that learns from the answers that a third or more are fenced now logs an error, and `lattice doctor` points to that. It then gives the finality proofs on its disk, and the bundles of which it holds a chunk,
since those never go stale (`validator/src/handle/salvage.rs`). All else stays 503. The fenced must be running, or it cannot tell this from an outage.
`a_stopped_network_still_serves_its_bundles_and_proofs_after_restarts` asks over HTTP.
