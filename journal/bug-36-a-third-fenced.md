# Bug 36: with a third fenced at once, the network stops for good

**Open.** No automatic way out is safe.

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

## The second reading

The argument holds for two of four, and for 201 or more of 600. It does not cover exactly 200 of 600, which stops the network too: they and 200 liars are one short of a quorum.
There, an answer from every one of the other 400 would include the last final block. One silent liar would prevent that, and we have not tried it.
