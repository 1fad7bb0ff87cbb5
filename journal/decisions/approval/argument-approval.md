---
summary: "The full argument for R5 to R9: the draw, collectors and disputes."
---
# Approval and disputes

*This page gives the details of version 4 that [the manual](../../../docs/protocol.md) leaves out.*

Both backers may lie, so validators drawn at random check each included block again. If a block passed whenever nobody objected in time, delaying messages could get an invalid one through.
Instead, it needs more approvals than the liars could have been drawn to give.

## The draw

Each validator commits on the relay chain, in advance, to one secret for each draw, and cannot replace it. Its secret and a random *beacon* give it a *ticket* for each block, in one of 100 equally likely *tranches*.
Nobody else knows the ticket until the validator reveals the secret. A block is included only once a quorum has committed, so `faulty`+1 honest validators always have tickets.

For one block, the validators' tranches are independent, which is all that R6 assumes. Across blocks of like cost they are spread evenly, so that nobody draws too many at once.

**R5. Nobody can know or re-roll a block's draw before its place in it is irrevocable.** The beacon is a quorum's threshold signature on the relay height that included the block, or [seated](argument-seats.md) it.
A validator releases its share only after it has seen that height [settled](../consensus/argument-relay-chain.md#settled-blocks), and repeats it until the beacon is on the relay chain.
So it is safe even if up to `faulty` shares are public.
The key comes from a distributed key generation, in which each founder proves that it knows its contribution.

**R6. A block is approved when, for some level L, at least `need(L)` validators from tranches 1 to L have approved it.** `need(L)` is the least t for which P[Binomial(`faulty`, L/100) ≥ t] ≤ 2⁻³⁰/100.
Backers may approve. Disabled validators may not, and their earlier approvals count towards no new certificate.

For example, need(8) is 48, and `faulty`+1 approvals always suffice. Summed over all levels, an invalid block passes with a probability under 2⁻³⁰, and a failed try gets its backers disabled.
Tries on different chains can share backers, but each has the same odds.

The approvals reach the relay chain as an *approval certificate*: the sum of exactly `need(L)` BLS signatures, with the secrets from which every voter works out their tranches.

## Adding checkers without a cascade

Who checks is settled off the relay chain, so a block in trouble costs it nothing more. Validators with low tickets check at once.
Those with somewhat higher ones show them to three *collectors*, who call as many as are needed and add their approvals up into a certificate.
All three may be hostile, so another three join every few seconds. They are told everything afresh, even if they have served before, which makes up for lost messages. They must not be able to make everybody work, so the highest ticket that is shown rises only slowly.

A call takes a round trip, which is longer than a cheap block's check. So on a quiet, distant machine the next tickets check such a block uncalled. Approvals also go to the block's backers, who add them up but call nobody.

When all machines are slow, every checker seems absent, and calling more would slow them further. So a collector replaces checkers only after many others have answered, and waits in proportion to how long those took.
A later team goes by how long its own calls take, since hostile collectors may have wasted the time before. While approvals keep coming, it expects more of them. If none come, it calls a few more only after the time for two runs.
During a flood of disputes it does not wait, and calls enough for a bare quorum.
`policy/src/collector.rs` has the steps.

A hostile collector learns who would be called next, and could have them silenced. So once a block is long overdue, validators check it uncalled, in an order that nobody else knows.

Among up to fourteen validators, five approvals always suffice. A costly block then gets enough backers to approve it, so nobody waits for a second run. Others are called only once a backer is late by the length of a run, or by 4 s.

## Disputes

A checker that finds a block invalid confirms that from a fresh fetch, and then *accuses* it. This opens a dispute, in which every validator's first vote counts. Any pending block can be disputed, but only once.
Liars could accuse a chain's blocks one after another, and the waits would add up. So accusing an approved block disputes all of its chain's approved blocks at once.

To save work, validators check it in waves, lowest tickets first, which come more slowly in a large network that is short of CPU. Once `faulty`+1 votes agree, the rest follow them without checking.
That is safe because one of those votes is honest, and was cast before there was anything to follow. A validator whose own verdict differs raises an alarm and stays silent.
While d validators have been disabled within the last minute, `faulty`+1−d votes of the others do the same for an approved block, but never fewer than 32.
Each other open dispute adds one to d, if its accuser and somebody who voted for its block are counted nowhere else: [one of those two lies](contradictions.md). So a flood of false disputes makes itself cheaper.
That assumes at most `faulty` liars within any two minutes. Whoever corrupts more in turn must also win the block's draw.

**R7. A dispute ends when `two_thirds` have voted the same way,** whatever has become of its accuser. A block that is upheld counts as approved.
An invalid one is dropped with its descendants, and its chain carries on from its parent. A dispute also ends if an ancestor is found invalid first. If its block [lapses](argument-lapses.md), it goes on as the trial.

**R8. A block is final when it is approved, its parent is final, and no dispute on it is open or found it invalid.** No time-out finalizes anything. [A quick proof](argument-quick-proofs.md) promises this ruling before it is made.
A validator that finds a final block invalid raises an alarm, and nothing is reverted.

**R9. Only a signature on the losing side of a dispute is punished:** backing, approving or voting for an invalid block, or voting against a valid one. It must have reached the relay chain before the outcome.
Silence and slowness are never punished. The offender is *disabled* until a later epoch pardons it: it no longer backs, approves or accuses.
It still holds chunks and votes, so no threshold changes. The evidence is kept for good, and anybody can verify it.
Open votes are kept as evidence. A validator with about 2,000 of them may vote only in the disputes and trials that are first in their chains.

A validator may have one open accusation, so a third can open 200 false disputes, once. They cannot bury a real one, because blocks without an approval certificate are checked first, and a valid block soon has one.
An accusation stops counting once its block is on trial, where everybody must judge it anyway. Otherwise slow blocks could tie up every honest accuser.
