---
summary: "The full argument for R26 and R27: the roll and the next key."
---
# Turns

*This page gives the details of version 4 that [the manual](../../../docs/protocol.md) leaves out.*

A *turn* is [a change of validators](argument-epochs.md) that nobody arranges. The old relay chain takes the place of R13's ceremony, and R14 to R18 follow as ever.
The times are for a retention of a day, and shrink with a shorter one. They count no stall of the relay chain, and the roll's count no time from an adoption until every chain has arrived.

## The roll

**R26. The next validators follow from the *roll*, and silence alone changes nothing.** The roll is part of the relay state. It crosses in each opening, a revival's too.

| change | who signs | limit |
|---|---|---|
| Join | The new key, and the registrar | Public for a day. A twentieth each turn |
| Leave | The validator | A twentieth each turn, never below `least` validators |
| Dismissal | The registrar | It counts as leaving after two days, unless the validator has signed any request since. A running one does so by itself |
| Disabled | Nobody | Four must remain |
| Rotate | Both keys | A twentieth each turn. The new key bears the old one's punishment |
| New *terms*: version, settings, registrar and `least` | Nine tenths, or a quorum for a week | Nobody comes or goes in that turn. A new registrar voids the last one's decrees |
| Hold | Over a third | No turn goes on, and an attempt that has begun ends |

Each limit allows at least one, and whoever has waited longest goes first. `least` is two thirds of the most validators that there have been, unless terms set it.
Nobody comes or goes if [the chains' reservations](../capacity/argument-capacity.md) would then not fit. A newcomer can always take a seat that is given up.
A validator may make eight requests at once, and then one in ten minutes.

So an attacker who cuts honest validators off gains no larger share, and the registrar can remove nobody who runs. Among 600, a stolen registrar's key needs nine days to seat a third, in public. Among ten it needs five, and among four two.

A turn is due when the roll differs from the validators, and otherwise after seven retentions. An epoch that follows another lasts at least one retention, so at most three closed ones run.
It begins only on a *call*, which anybody may send.

## The key

**R27. A few validators, drawn by the beacon, deal the next beacon key on the relay chain.** One honest dealer keeps it secret.

1. The call fixes the next validators, the *players*, for an *attempt* of two hours. That height's beacon ranks the old validators, and one rank opens every half second.
2. A dealer publishes a commitment to a random polynomial, a proof that it knows the constant term, and each player's share, sealed to that player's voting key. A relay block takes one such *dealing*.
3. Each player acks the dealings that hold a true share for it.
4. When all have, or a quorum after 20 s, the dealer *reveals* the other players' shares, and erases its polynomial. The relay chain checks that this leaves nobody out, and does no arithmetic.
5. A dealing is *sound* if what it reveals is true. The dealers are chosen at the first reveal after which, for some L, `need(L)` of the first L ranks are sound. Everybody adds those dealings up, derives the charter, and endorses it.

**Liars cannot learn the key.** They hold `need(L)` of the first L ranks, for any L, with odds of 2⁻⁴⁰, whatever the timing. An honest dealer reveals under a third of its shares, so with their own they lack at least one.
Revealed shares are safe for the draw, since honest validators release theirs only for [settled blocks](../consensus/argument-relay-chain.md#settled-blocks).

**They cannot stall it.** `need(L)` is at most `faulty`+1, and honest players are a quorum whenever the next epoch could run. A dealer holds back while others may be enough, but only for a minute.
A hash of the chosen dealings is added to the key, so that the last dealer can make no share zero.

**No share is ever lost.** Every honest player has acked a true share or had it revealed. The charter holds the sum of each player's sealed shares, so a seed and the genesis give the share, to a wiped validator and to one that missed the turn.
Nothing is kept on disk during a turn. A dealer that restarts before its reveal is left out.

The endorsers allow as many absences as leave a quorum, since latecomers need nobody's help.

## Limits

- Whoever holds all the chosen dealers before their reveals learns the key. Among 600 there are 30 or more.
- A validator whose wish to leave is in an attempt leaves, even if it takes that back.
- A charter keeps a [move](../../../docs/operating.md#moving-a-validator) only if it has the registrar's consent, keeps its host or spells a public address. Others must be signed again in each epoch.
- Until the first turn, shares come from the ceremony, and are only in the key files.
