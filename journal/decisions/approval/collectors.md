---
round: 2
topic: "Rebuilding the pipeline"
summary: "Assignments and approvals go to a few collectors, and only finished certificates reach the relay chain."
---

# Collectors, or claims on the relay chain

## The problem

Until commit 6413dfb every checker put a claim and then an approval on the relay chain, and the state machine
decided when to open further tranches. So a block in trouble made more work for the relay chain, just when
that was slow, and all the tuning was in the replicated state. We saw two ways out:

- **Keep the claims, and make them small.** A validator's claims share a Merkle multiproof, and entries for one
  block share their serial. The code is in [experiments/claims-on-the-relay-chain](../../../experiments/claims-on-the-relay-chain).
- **Collect tickets and approvals off the relay chain,** and order only finished certificates.
  [docs/protocol.md](argument-approval.md#adding-checkers-without-a-cascade) describes it.

[A model](../../../experiments/approval-models) said that the two would tie on the wait, and that collectors would save checks
and a third of the relay chain's bytes. It also ruled out opening tranches by a timer alone, which took 4.5 s and 68 checks
where collectors took 3.6 s and 56. We built both on the same commit. Someone who had not written the collectors
wrote the multiproofs and made the runs.

## The comparison

Each cell gives **claims / collectors**. The runs are in the simulator, so a busy machine does not change them.
The collectors are those of fea989f, before admission by credit and later changes to their timers, and the block time is 250 ms.

| run | blocks | wait p50, s | wait p99, s | approval p99, s | checks | relay kB | sent kB | messages |
|---|---|---|---|---|---|---|---|---|
| 150, healthy | 3 × 120 | 1.8 / 1.9 | 2.1 / 2.1 | 1.3 / 1.2 | 40 / 40 | 4.2 / 5.0 | 6 / 13 | 14 / 15 |
| `wide-area` | 51 | 1.5 / 1.5 | 2.4 / 2.3 | 1.2 / 1.3 | 53 / 40 | 8.0 / 5.1 | 12 / 19 | 43 / 42 |
| `narrow-links` | 600 | 2.8 / 3.0 | 3.1 / 3.6 | 1.8 / 2.5 | 57 / 40 | 4.3 / 5.0 | 9 / 12 | 6 / 7 |
| `hostile-leaders` | 210 | 3.4 / 4.2 | 11.8 / 10.2 | 9.0 / 8.6 | 48 / 40 | 5.6 / 5.6 | 27 / 32 | 27 / 28 |
| 150, a quarter down | 3 × 120 | 2.4 / 2.4 | 10.4 / 10.6 | 2.7 / 2.0 | 52 / 46 | 4.8 / 5.7 | 9 / 17 | 22 / 23 |
| 150, a third no-shows | 3 × 120 | 2.1 / 3.0 | 4.7 / 6.0 | 3.9 / 5.2 | 56 / 50 | 5.7 / 5.9 | 10 / 13 | 17 / 19 |
| the same, with false disputes | 3 × 120 | 2.1 / 3.1 | 4.0 / 3.7 | 3.1 / 3.0 | 47 / 43 | 5.3 / 7.2 | 7 / 16 | 17 / 20 |
| the same no-shows, calling everybody | 120 | 2.1 / 2.2 | 4.3 / 3.9 | 3.5 / 3.1 | 57 / 52 | 5.9 / 5.9 | 9 / 13 | 17 / 20 |
| 150, overloaded | 120 | 25.6 / 15.5 | 29.8 / 20.5 | 27.9 / 18.6 | 108 / 65 | 13.1 / 5.8 | 17 / 15 | 41 / 33 |
| the same, and a third call everybody | 120 | 25.6 / 35.7 | 30.8 / 41.8 | 27.9 / 39.1 | 72 / 77 | 11.0 / 6.1 | 17 / 18 | 41 / 57 |
| 600, healthy | 60 | 1.9 / 1.9 | 3.4 / 2.2 | 2.5 / 1.3 | 63 / 58 | 8.8 / 7.7 | 26 / 48 | 31 / 32 |
| 600, a quarter down | 120 | 2.9 / 2.9 | 8.0 / 8.2 | 2.5 / 1.8 | 110 / 78 | 11.4 / 9.2 | 30 / 35 | 37 / 38 |
| 600, a third no-shows | 120 | 4.2 / 3.2 | 5.4 / 4.2 | 4.6 / 3.3 | 124 / 101 | 17.1 / 11.8 | 36 / 37 | 23 / 24 |
| the same, with false disputes | 120 | 4.3 / 4.3 | 5.9 / 4.8 | 5.0 / 3.9 | 86 / 67 | 23.1 / 21.7 | 47 / 59 | 23 / 26 |
| 1,000 with 60 chains, healthy | 60 | 2.0 / 1.9 | 3.1 / 2.1 | 2.4 / 1.3 | 66 / 61 | 11.2 / 8.7 | 38 / 70 | 45 / 46 |

- *Approval* is the time from inclusion to finality. With a quarter down it is the figure to read, since the wait's tail
  there comes before a block is saved.
- *Checks* are those that honest validators began for a block's approval. A dispute's further checks are about as many on both sides.
- *Relay kB* are the bytes of honest leaders' relay blocks for each block. *Sent kB* and *messages* are what one validator
  sent for each block, without chunks and bundles. All three include the network's start, which weighs most in the short runs.
- "3 ×" is the mean of three seeds. The other rows have one seed, and with so few blocks p99 is the worst or the second worst.
- The rows without a scenario's name have 30 chains at 150 validators and 60 otherwise, with bundles of 20 kB that cost 100 ms.
  "Overloaded" means one worker and 600 ms. **So nothing here shows 600 validators with 5 MB blocks.** 1,000 validators
  with 300 chains did not fit into 30 GB on either side.

### Where collectors win

- **At 600 and 1,000 validators, approval's p99 is 0.7 to 1.3 s shorter in every row.** They also take 4 to 32 fewer checks,
  and 6 to 31% fewer bytes of relay blocks.
- **They bear overload better, if nobody attacks.** The wait is a third shorter, with 65 checks against 108.
- A block's entry never exceeds one certificate, and the state machine has no tuning.

The large gaps in checks for `wide-area` and `narrow-links` prove less. The claims' rule widens the first level of
cheap blocks on purpose, to save a round.

### Where collectors lose

- **Overload together with hostile collectors is their worst case.** The p99 doubles to 41.8 s, while a hostile leader adds only
  a second to the claims' 29.8 s. A hostile collector can call everybody up to the ceiling, and the ceiling rises while blocks queue.
  Admission by credit should shorten those queues, but we have not measured the two together.
- **Against no-shows at 150 validators, the median is 0.9 s worse.** The relay chain remembered who had gone quiet, and a collector
  finds out afresh for each block. These liars never change their ways, which flatters memory.
- **A validator sends up to twice as many bytes besides chunks.** At 150 validators a burst's certificates land in one relay block,
  which is large enough to travel in erasure-coded pieces, while claims and approvals are spread over several smaller ones. In the healthy runs
  the difference is 7 to 32 kB for each block. That matters on `narrow-links`, where the p99 is 0.5 s worse, and little beside 5 MB bundles.
- **At 150 validators their relay blocks are mostly larger.** Each approval carries its own path and takes 114 bytes. A validator
  that is drawn for a third of all blocks shares most of its claims' nodes. The model missed this, because it did not shrink claims so far.
- An operator has lost the `quiet` flag and its alert, which said that a validator's verdicts came late. Only collectors see that now.

### The choice

We keep the collectors, because the network is meant for 600 to 1,000 validators and the wait's p99 is its number.
For a network of 150 with thin links, claims with multiproofs would be as good or better.

### Values that we tried

These are for 150 validators with a third no-shows, on the one seed of three that had a long tail.

| change | wait p50, s | wait p99, s | checks |
|---|---|---|---|
| none | 3.0 | 10.0 | 49 |
| `ceiling_margin` 4.5 instead of 3 | 3.0 | 4.0 | 51 |
| the same, and no idle relay chain while a block is being checked | 3.1 | 4.1 | 51 |
| `team_ms` 1,000 instead of 2,000 | 3.1 | 7.7 | 50 |
| `answer_margin` 2 instead of 1 | 3.0 | 10.0 | 52 |
| `ticket_delay_ms` 5 instead of 25 | 3.0 | 10.0 | 49 |

A block whose draw is short at the ceiling of 2 s must wait for the slow rise, which took up to 13.5 s in all. The wider margin
removes that. It hardly changed the other two seeds, or either overloaded row.

## How the design changed, and our wrong guesses

A fresh reader attacked the first draft before it was built. These guesses did not survive that, or the first tests:

- **We took the levels from the number who signed the saved certificate,** as a measure of who is up. But a backer stops at 400
  signers, so a healthy block would often have had 132 checks. The levels now follow from how many have tickets.
- **We chose collectors among those signers.** Liars can always sign first, so half of the collectors would have been liars.
- **We measured a block's age by timestamps.** After a stall it jumps, and every block would have called everybody while
  the network was weakest. Age now leaves stalls out.
- **We let the ceiling rise by five tranches a second.** With one hostile collector, slowness then causes more checks, which
  cause more slowness. It now rises quickly only to the level that nearly always suffices.
- **We doubled the calls while under half had approved.** In the unit model in `crates/policy`, the longest of 200 blocks with a third
  no-shows took 8.05 s, and 29.2 s when liars held half of the tickets. Moving on once a quarter have approved brought those under 8 and 25 s.
- **We thought that a third of the validators could hardly sway a collector's timers.** A second reader found that they could, after it was
  built. No-shows who showed all their tickets first, however high, were all called. Under a quarter of those called then approved, so
  the collector took the network for slow, and the longest block in the unit model took 43.6 s. A collector now neither counts nor
  calls a ticket above the ceiling, and the longest takes 2.9 s. The attack still raises the checks from 101 to 121.

That reader left two costs open, both from reading alone. Each peer can park 256 tickets for blocks that do not exist, and they are looked at
again on every new state. And while a lone false accusation has no vote against it, liars can fill a relay block's spare room with evidence.

## What we left out of the first design

| part | why |
|---|---|
| A public ticket for a validator whose commitment came late | Any 401 honest validators include 202 who hold tickets, and the ceiling reaches all of them in 20 s. |
| Taking a high certificate only 2 s and three heights after the beacon | It buys 1.8 bits on a bound that R6 gives anyway, and would add over a second to the p99 with a quarter down. |
| A message that tells checkers that there are enough | It was for a slow relay chain, and the ceiling now stands still when the relay chain does. |
| Counting approvals as votes in a dispute | They reach the relay chain only as evidence against a block that looks invalid, so false disputes add none from honest collectors. |

## Roads not taken

We hold that checkers select themselves in secret, that everybody votes on a dispute, and that finality waits for it.
Each of these designs is faster, and gives up one of those or some safety. `experiments/approval-models/lead.py` has the exact odds of the first two.

| design | what it would gain | why we did not take it |
|---|---|---|
| The beacon puts the validators in a public order, and a block is approved once approvals are 27 ahead of all other places. | With 600, 450 and 401 answering it needs 27, 40 and 53 checks, where secret tickets need 49, 72 and 86. Its error is 2⁻³¹. | Everybody knows the checkers. An attacker who can corrupt validators after the draw needs 18 of them instead of 32. |
| A disputed block becomes final on a much stronger certificate, with an error of 2⁻⁶¹, while its dispute goes on. | Together with the first, a modelled p99 of 9 s under attack. | A block could be final and then found invalid. |
| The inclusion, the beacon and the certificate together serve as the proof, without a second round of the relay chain. | About 0.5 s. | An accusation could no longer stop it. |
| Fewer approvals are needed once liars are disabled. | A backlog would clear sooner after an attack. | A bug that disabled honest validators would then weaken safety. It is better to replace the disabled. |
