---
round: 2
topic: "Closing the holes"
summary: "After 32 views without a finalization leaders propose the parent again. Nonces are numbered, and timers are monotonic."
---

# Halts of the relay log

A review found four ways in which a passing fault, or one liar, did lasting harm to the relay log.
All figures here come from the deterministic runtime with 4 to 13 validators, so they do not depend on
the machine. None was measured at 600. Run the tests with `cargo test -p lattice-consensus` and
`cargo test -p lattice-sim --test halts`.

## Blocks that are notarized and never finalized

While one honest validator too many is down, a quorum needs the liars. They can vote to notarize and
never to finalize, and then the chain of unfinalized blocks grows by one in every view. Past 1,024
blocks or 64 MiB, the tree in memory dropped its oldest blocks. Nothing asked for them again, because
the search for missing ancestors stopped at the first block whose state was known. The review saw the
log stay stuck after all validators were honest and had restarted.

| Option | Verdict |
|---|---|
| Keep only headers in memory, and read bodies from disk | The disk and the proofs, which list every header up to a finalized one, would still grow without end. Not built. |
| Refuse to vote beyond some depth | Simplex finalizes only a view that has a proposal, so this halts too. Not built. |
| Beyond some *height* above the final block, propose the parent again | It bounds one chain, but not the forks that liars can make at lower heights. Not built. |
| Beyond 32 *views* after a finalization, propose the parent again | It bounds chains and forks alike. Chosen. |

The price is one more view after a run of 32 failed views. The rule replaced an older one, under
which a leader left its blocks empty beyond 32 heights and voters enforced nothing.

A block can now be finalized in a later view than its header names. R12 relied on the two being the
same, so a fenced validator now takes the view from the certificate. That change rests on the argument
alone: we found no test in which the header's view leads to a double signature.

Bounding the blocks was not enough. The record of votes held every view since the last finalization
and is written whole for each vote, and Simplex frees a view only when a later one is final. The record
now keeps the last 16 notarized views and promises never to sign in earlier ones. Once Simplex holds 256
views that the record has forgotten, it is started anew from the record, as after a crash.

| After 600 views without a finalization | Views held by Simplex | Disk |
|---|---|---|
| With only the blocks bounded | 603 | 5.9 MB |
| Now | 90, and never over about 275 | 0.6 MB |

Two things still grow. An unbroken run of *skipped* views keeps one certificate for each, because the
next proposal needs them all. And liars who finalize only repeated proposals, and never a new block,
make validators store up to 32 refused blocks for each such finalization until log time moves again.
Both need the liars to be part of every quorum.

### A second reading

Someone who wrote none of this read the three changes that rest on argument, beside the source of Simplex,
and found no fault. This was a reading, with no new attack.

- **Starting Simplex anew.** Every vote and certificate of an instance leaves through one queue, which is dropped
  with it. A vote is in the record before it is sent, so the new instance knows all that anybody can have seen.
  Signing is closed for the forgotten views before the new instance starts. The record is written whole, so the
  disk has either the old votes or the promise not to sign in their views.
- **Proposing the parent again.** Simplex agrees on one sequence of digests. A voter accepts only the parent's
  digest, or a block that names that parent and this view. So the sequence without its repeats is one hash chain,
  and no older block can come back. Voters accept a repeat in any view, which lets a hostile leader end its view
  without a block, as silence would.
- **R12.** A validator enters a view only with a certificate for the one before. The finalized view cannot have
  been skipped, and its notarization signs a digest that depends on the nonce. So no later view began before the
  nonce existed. This also explains why no test tells the two views apart: Simplex never notarizes after it has
  voted to skip, so even a skip of the header's view comes after the nonce. The certificate's view is the safer
  choice because it does not rely on that.

The simulator's test of a liar who never finalizes had never been seen to fail. It now also requires that only
32 blocks piled up, and fails when that bound is switched off.

## Replayed nonces

Any nonce but the current one was valid, so a liar could replay a validator's old nonces over its
fresh one. Accepting a nonce only from its owner would not stop a hostile leader. Naming the nonce
that it replaces works, but a rising number does the same in fewer bytes. A validator that lost its
disk does not know its last number, so it signs again whenever the log shows that its number is used.

## Clocks

Three clocks of four were an hour ahead for 8 s, and the log then stood still for an hour.

| Option | Verdict |
|---|---|
| Cap the step from one block to the next | After a real outage the log would seem stale for long, and validators would refuse hand-ins. Not built. |
| Let the whole process run on a monotonic clock | A validator that started with a wrong clock would keep it. Not built. |
| Believe a forward jump only after a minute | Chosen. It does not help a validator that starts with a wrong clock, which looks like a long outage. |
| Also accept a block whose time is no further past its parent's than its view has lasted | Chosen. The log carries on when it is ahead, and no leader can widen the lead. |

Log time must keep moving while it is ahead, since the chains' rate limits refill by it. It moves by
the time that leaders wait, and the clocks gain the time that votes take. In the test it moves at over
half speed, so an hour's lead takes hours to go. Meanwhile the reported lag is zero even in a stall.

R3 deletes a chunk only when log time and the validator's own clock have both passed its deadline, and
log time has stayed there for whole periods. A passing jump now never reaches log time. A lead of log
time deletes nothing on a validator whose clock is right. [A jump of most clocks that lasts](../storage/retention.md)
is dealt with separately.

## Catch-up reads and snapshots

Each peer had 16 MiB/s, and there was no total. Eleven greedy peers drew 975 MB in 4 s from one
validator. Now all share 32 MiB/s. Taking turns would make an honest request wait behind 200 liars'
answers of 2 MiB each, which is 12 s, so the peer who has taken least beyond an equal share goes first.

A peer that sent each piece of a false snapshot just in time was followed through all 100 pieces. A
whole snapshot now has 10 s. That doubles each time it runs out, up to 160 s, because the slow link may
be our own.
