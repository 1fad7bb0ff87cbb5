---
summary: "Ticks, a clock and a list of records on the relay chain say what is owed, in place of peers' word."
---

# Ticks and records say what is owed

## The problem

A validator learnt what it owed by reading its peers' inventories. Any start may be on an old copy of the disk, so every start read two thirds of them:
11 GB and 90 minutes among 600 with a full day, by calculation. To know whose word counted it also needed disk epochs, nonces for each loss, witnesses and a closing question.
Savings, notes of released chunks and allowances kept liars from filling its disk. Bugs 66, 85, 90, 198 and 199 were all there.
Even a healthy run of 600 validators on one machine spent 3% of its CPU on inventories.

[docs/protocol/disks.md](argument-disks.md) has the rules that replace this. Below are the choices. They were argued unless a figure is given.

## One count, or a count and a clock

The plan had one count of ticks of 20 s, with the floor a day's worth of ticks behind.

| option | what is wrong with it |
|---|---|
| The floor counts ticks | Each tick loses the time that it takes to become final, so a day has 25 to 26 hours. A stall counts as one tick. The simulator ages a network by pausing it, so no test of retention could pass. |
| A tick may count for many after a stall | The leap voids every certificate just as the backlog is being included. A tick that was on its way when the stall began also loses the whole stall. |
| Each stall is attested by itself, as the gap between two ticks | Unsound. Different quorums can attest overlapping gaps, so the sum can exceed true time. |
| Voters refuse a relay block whose tick is early by their own clock | It needs no signature, but a few restarts then cost views. |
| **Ticks end votes, and a separate clock ends chunks** | Chosen. The clock moves every 8 minutes, so it loses about a second in 480, and it counts a stall in one step. |

Validators that restarted have seen the last step for less long, and a sum needs one message. So each signs a ladder of ever coarser roundings, and a collector takes the longest that has a quorum.
The finest was first a minute. Four steps then lost enough to miss a test's margin of four minutes, so it is 15 s.

A step covers only what has lapsed before it. After a stall it therefore waits for nine ticks, or the blocks from just before the stall would be kept for a step too long. In a simulated run that is a day.

## How long a tick is

A start is done once its old votes have lapsed, and a certificate should outlast a backlog. With ticks of 20 s and the previous one accepted, a start takes up to 60 s and more,
which is over the limit of most tests of wipes. Finer ticks waste less on rounding: with 6 s and four more, a certificate lasts 24 to 30 s, and a start takes 30 to 36, each plus the ticks' delays.

Certificates used to last for one or two periods. So a backer now asks for new votes while its block waits. Without a limit those requests would use up its budget at every holder, and new blocks would be refused.
Backers also disagree about the tick ten times as often as they did about the period. A holder whose tick ends during its write signs for both, so that nobody needs another round trip.

The length follows from the period, and is no setting. That left every genesis hash, and so every test's seed, as it was.

## How a new disk learns the list

| option | what is wrong with it |
|---|---|
| Held records as a kind of ruling, read with the proofs | Every reader of rulings must learn to skip them. A start would read a proof for each chunk, to get its id. |
| A mark on the disk of how far all was checked | It vouches for chunks that an old segment file may have replaced. |
| **Pages of ids, each with the hash of the one before** | Chosen. A record has 41 bytes and needs no pairing, so every start can read the whole day again. |

A held vote names no header, only the block and its chain. One honest signer shows that both are real, and a collector cannot put a stranger's signature on it.

## What `chunks_missing` says of a held record

The plan counted every held record that cannot be rebuilt apart, as unsure. But four tests show a saved block whose holders are slow, and nothing tells that from an invention.
An operator who then wiped the next disk could lose it. So on a disk that is known to have lost data it still counts as missing, and only after a plain restart is it merely unsure.

## Wrong guesses

- After a restart, held records that had not been tried yet were called unsure as soon as the old votes had lapsed. With short ticks an unnoticed old disk was then done before its first try. They now count as missing for 30 s more.
- Which held records a new disk may have signed for was first cut off by page. A page can stay open for minutes, so a producer with one liar kept repair from ending. It is now cut off by tick.
- Denials first counted only once the record's own tick had lapsed. Each invention then cost every validator six tries. Only the asker's own old votes matter.
- A renewed vote moved its chunk's deadline. A restart then took that for a saving without a record, and the block got a second day. The deadline now stays, since the floor's 40 minutes cover such votes.
- A backer gave up a block as soon as its certificate had lapsed. One that had been paused never got to ask for new votes.

## What was measured

Each figure is from one run, on a machine that others were loading.

| what | how | result |
|---|---|---|
| From a start until `chunks_missing` is 0 | Four processes, debug build, 22 and then 2,549 blocks of 2 kB | After a kill 34.6 and 36.0 s. After a wipe 36.1 and 36.9 s. |
| Repair with honest helpers | Simulated: 31 validators, 1,000 bundles that count as 5 MiB | 0.95 blocks a second for each validator. A day in 30 minutes among 600 needs 0.8. |
| The same with a greedy third | The same | 0.30. A day in 150 minutes needs 0.16. |
| Other blocks while peers help | Simulated: eight blocks in a row | 17.1 s before, and 16.0 s during it |

No start was timed with a full day stored, and no repair among 600. The rate is only assumed to grow with the helpers.

## What is left

Proofs and verdicts have since moved to the relay chain too: see [a real day](a-real-day.md).
