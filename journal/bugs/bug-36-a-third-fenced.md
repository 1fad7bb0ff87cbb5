# Bug 36: with a third fenced at once, the network stops for good

**Fixed.** Exactly 200 of 600 come back by themselves. With more, no automatic way out is safe, so the operators [revive the network](../decisions/epochs-and-versions/revivals.md). It serves what it holds meanwhile.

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
block. That is a decision for people, which `lattice migrate` carries out.

## Exactly a third: fixed

The argument holds for two of four, and for 201 or more of 600. A second reader saw that it does not cover exactly 200 of 600, which stopped the network too: they and 200 liars are one short of a quorum.
So every quorum has an honest member among the other 400, and the answers of all 400 bound what a wiped validator can have voted, just as [a quorum's answers do](bug-12-old-disks.md) for an old disk.

If the fenced leave no quorum, and so many others have answered that they share an honest validator with every quorum, a fenced validator now votes on the relay chain by that bound (`engine/restart.rs`).
That is safe only because of [the intents](bug-12-old-disks.md#the-vote-to-finalize): without them it would skip two views that it may have voted to finalize.
It stays fenced for all else, and proposes nothing, until its nonce is final. The same answers do for a validator that is not fenced and starts meanwhile. A fenced validator asks anew after 15 s without a new view.

Every one of the 400 must answer, and no rule can do with fewer. If one is silent, it may be the only honest validator that knows the last final block, while 200 liars deny that block and the other 199 were cut off.
That is the second history above. Nor is anything lost by waiting: a liar who keeps silent beside 200 fenced makes over a third faulty.

`tests/consensus/fenced.rs` has three tests, with 6 and 15 validators, that fail without this. In one the liars deny everything, and the fenced sign nothing until the last honest peer has answered.

## A network that has stopped

A validator that kept running served its proofs and bundles. One that restarted stayed `starting` for good and refused every read, so after a power cut nothing could be got out of the network.
Nothing said why, either.

A validator that learns from the answers that a third or more are fenced now logs an error, and `lattice doctor` points to that. It then gives the finality proofs on its disk, and the bundles of which it holds a chunk,
since those never go stale (`validator/src/handle/salvage.rs`). All else stays 503. The fenced must be running, or it cannot tell this from an outage.
`a_stopped_network_still_serves_its_bundles_and_proofs_after_restarts` asks over HTTP.

**Who found it.** The review of commit 5a09828.
