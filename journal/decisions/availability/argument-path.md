---
summary: "The full argument for R4: backing, saving and inclusion."
---
# From hand-in to inclusion

*This page gives the details of version 4 that [the manual](../../../docs/protocol.md) leaves out.*

## Backing

Somebody must answer for a block before the network spends anything on it. So each chain has a group of up to ten *backers*, drawn anew about once a minute, and two of them must run the block and sign.
The previous group is still accepted.

The producer asks three, and two more whenever the block is overdue. If one shows the saved certificate and says that it has no partner, the producer soon adds three, once. Any of them may lie, so what they merely say can delay its next step only up to a fixed cap.
It keeps trying until it holds a proof, or has verified that the block cannot become final.

A liar would take a block for which an overloaded network has no room. So a child stays with its producer while its parent is refused, or has had no certificate for 4 s.
It also stays while the chain's proof shows [a shortage](../capacity/argument-capacity.md#overload), until it has a grant.

## Saving

Checkers must get the bundle even if its backers vanish. So it is erasure-coded into one chunk for each validator, and any `data_chunks` of those rebuild it.
The backers send each validator its chunk with a Merkle proof. That *holder* stores it and signs an *availability vote* ([R3](../storage/argument-disks.md)).
The votes of `two_thirds` add up to a *saved certificate*. Even if `faulty` of its signers lie, enough honest holders remain.

To fetch a bundle, a validator asks the holders in a secret order of its own, so that no producer can put liars at the front. Those who answer promptly stay at the front, and those who fail it move to the back.
Once half of those asked together have answered, and then none for 100 ms, it asks others in place of the rest.
All its fetches share one limit on bytes under way, because the relay chain's messages would otherwise queue behind them.

Small chunks cost more as messages than as bytes. So a small bundle comes whole from a backer, and in a large network a few *depots* serve *parcels* of neighbouring chunks.
A checker that is overloaded asks each holder for several blocks at once.
Everything is checked against the header, so a liar there costs only time.

## Inclusion

**R4. The relay chain itself checks all that R1 cannot.** It includes a block only if:

- one of its chain's producers signed it, and it names [terms](../capacity/argument-capacity.md#terms) that its number may have;
- its number, and its parent's id, head and line, continue the chain's newest included block;
- it fits the chain's limit on size, its window, and either [its credit and rate](../capacity/argument-capacity.md#capacity) or [its grant](../capacity/argument-capacity.md#lending), and in [a shortage](../capacity/argument-capacity.md#overload) its turn has come;
- two different backers from its group signed it, and neither was [disabled](../approval/argument-approval.md#disputes) for losing a dispute;
- it has a saved certificate that is at most four [ticks](../storage/argument-disks.md#keeping-a-chunk) old;
- it has never been found invalid, or [too slow](../approval/argument-lapses.md).

Voters check a relay block's saved certificates as one sum, which proves that every listed holder signed. A hostile leader can shift value between them, so an auditor should check the sum too.
