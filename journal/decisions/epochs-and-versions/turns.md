# Validators change by a roll, and a few of them deal the next key on the relay chain

[The protocol](argument-turns.md) has the rules, R26 and R27. This page has the choices behind them.

## The problem

Replacing one validator of seven took 24 commands, a shared folder and four acts of coordination. 600 operators cannot do that, so a punished liar would keep its seat.
The [change of validators](changing-validators.md) itself was sound. So only its ceremony is replaced: endorsement, adoption, closing and links are as they were.

## Who is next

| option | why not, or why |
|---|---|
| Each validator renews a card every six hours, and loses its seat after two days without one | Cutting off 60 honest validators of 600 for two days makes 199 liars 37%. And 2,400 cards a day would say nothing |
| The same, with the registrar's signature too | Safe, but the cards then only prove silence to the registrar |
| **The registrar dismisses, and any word of the validator undoes that** | The same guarantee, with no entry at all while nothing changes |

**Limits are per turn.** The plan was a tenth in 50 hours, which needs a budget that crosses epochs. Turns are a retention apart anyway, so that at most three closed epochs run, and a twentieth each turn is the same rate.
The genesis got no new setting: `turn_ms` is the retention, and `least` is on the roll. Its hash has the layout of versions 2 and 3, so a field there would have cost every verifier a case.

**A turn needs a call.** Without one, a drill that disables a liar would begin a turn that nobody deals.

**The ranks come from a fresh beacon.** We first meant to use the newest one. But a liar decides when a turn falls due, by asking to leave, and could pick among two million beacons in a week. That is 21 of the 40 bits.

## The key

| option | why not, or why |
|---|---|
| Everybody deals, as in the ceremony | 401 logs of 95 kB, and 173 s of CPU each |
| Drawn dealers post shares to each URL, collect acks, and publish a log of 95 kB | 29,000 posts, a new route, and a synced file for each ack. A wiped disk loses its share |
| Sealed shares on the relay chain, and complaints in place of acks | A player that is away cannot complain. A liar could leave a third of the honest ones without shares, and the next epoch without beacons |
| **Sealed shares, acks and reveals, all on the relay chain** | A dealing has 58 kB. Nothing is kept on a disk, and no validator calls another |

**Wiped disks.** The plan had each validator file its share on the new relay chain, and R15 count only those who had. But if pads are added to shares, sealed shares add up like plain ones.
So the charter holds one sum for each validator and one key for each dealer, 24 kB among 600. No entry, no rule and no presence is needed.

**Shares are sealed to the voting keys.** The ceremony's X25519 keys are in no genesis, so each sitting validator would have had to publish one, and an absent one could not have been dealt to.
The voting key only signs hashes in the other group, and a pad is a hash of the secret that names the attempt, the dealer and the player.

**We do not use the library's round.** Its log carries a signature for each ack, and its player must keep each dealing. What is left is one polynomial, one random sum and one proof of possession.

### Attacks that we found in our own drafts

- **The last dealer could zero the revealed shares.** It sees the honest dealers' reveals, and may deal their negatives. A share of zero is no key, so up to 199 honest validators could not have started. A hash of the chosen dealings is now added to the key.
- **Liars could keep honest dealers waiting.** To save work, a dealer holds back while the dealings under way would be enough. 199 liars who each begin one and never end it could stretch that over three hours. So it holds back for a minute at most.
- **A liar could rotate into an honest newcomer's card,** and hand it its punishment. A card now names the key that it replaces.
- **A charter would have laundered moves.** Clients trust the places of a genesis, and follow a move only within bounds.

## Costs

`cargo run -p lattice-turn --example turn_cost -- VALIDATORS ABSENT`, once each, in the test profile on a loaded machine. Times of work are CPU time. It has one relay block in 250 ms, and no network.

| validators, absent | dealers | from the call to the charter | entries | bytes | largest block | slowest block to apply | one validator's machine |
|---|---|---|---|---|---|---|---|
| 200, 66 | 47 | 54 s | 1,378 | 1.2 MB | 21 kB | 1.9 ms | 2.6 s |
| 600, 60 | 42 | 45 s | 3,834 | 3.3 MB | 65 kB | 3.5 ms | 8.6 s |
| 600, 199 | 57 | 58 s | 4,227 | 4.5 MB | 64 kB | 3.3 ms | 11.4 s |
| 1,000, 100 | 36 | 40 s | 5,164 | 4.8 MB | 111 kB | 6.4 ms | 17.8 s |

The time to the charter is half a second for each rank, and the last dealer's wait of 20 s. With anybody absent, the successor then waits two minutes before it is ready (R15). So a turn among 600 with a tenth absent should take about three minutes, of which blocks notice only the handover.

With the library, the public shares alone took 13 s among 600 and 36 s among 1,000. Finite differences need 240,000 additions and 80,000 small products, in place of 600 sums of 401 full products. We did not time that step by itself.

## Tests

226 seeds play two turns each among 4 to 17, on the real relay state and pool. A third lie in seven ways, a fifth of the entries are lost, each machine restarts with odds of 2% at each step, and a third of what newcomers are told is false.
The next epoch gets only the seeds and the genesis.

## A revival during a turn

An epoch whose chains had not all arrived could not be revived. Now the closed epoch's whole handover stands in for the arrivals. Any whole one gives the same chains, so a reviver takes the leader's, or liars could spoil each round with another seal.

**Not built:** a closed epoch that stops with blocks pending. Its keys would have to meet and sign a last handover, and nobody would serve its proofs. That takes the loss of over a third of the disks in the seconds after a closing.

## What grows

Each turn adds a link of about 1 kB to every full proof, and 560 bytes for each rotated key. Liars who rotate 30 keys a day add 6 MB a year. Validators and the library now leave the links out between them, for quick proofs too. A gateway still stores and serves them with each proof, unless it is asked with `since`.

## On real processes

`twenty_turns` has 16 services, a liar, two that miss each turn, and a kill at each of seven steps. Its retention is 20 s. Waits run from when a block was due to its ruling at the gateway. All runs used the test profile, on a machine with a load of 150 to 400.

| run | cores | turns | blocks | median, p99 and most | verdict |
|---|---|---|---|---|---|
| 1 | 3, all busy | 6 | | one gap of 6.1 s between blocks | Stopped by hand. Each turn took 80 s, since the case waited for `/readyz`, which fails for 35 s after a restart |
| 2 | 6 | 20 | 1,791, none lost | 0.33, 2.39 and 3.42 s for the fast chain | Failed by a fault of the case, which took the leavers' clean exits for failures. It now demands those |
| 3 | 6 | 20 | 1,817, none lost | 0.39, 2.93 and 4.62 s, and at most 4.73 for the large chain | Held, with little room under the 5 s |

`a_turn_among_a_hundred` held in its one run, on 24 shared cores. 33 liars took no part in the turn, which lasted 27 s. None of 62 blocks waited over 2.1 s. The harness has ports for only 100, so a turn among 200 was not played.
