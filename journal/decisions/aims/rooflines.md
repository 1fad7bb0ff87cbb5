# The floor of each headline scenario, and what lies between it and us

**The problem.** The pages on [parcels](../availability/parcels.md), [the warm mesh](../network/warm-mesh.md), [hurried views](../consensus/hurried-views.md), [CPU](../../measurements/cpu-fifth-round.md), [many machines](../../measurements/full-load-fourth-round.md) and [the target](../../measurements/full-target.md) give gains, but not how much was there to gain.
The floors here are calculated, for this protocol. They take connections to be warm, messages to be free, and silent validators to be known.

## The method

A floor is the sum of four times.

| part | how long |
|---|---|
| Hops, of 50 ms each | 23 in a large network: 1 to upload, 2 to save, 1 to a leader, 6 to agree and draw, 3 to fetch and approve, 1 to a leader, and 9 to finalize and return the proof. Where votes go to everybody it is 18. A dispute adds two relay blocks, or 20. |
| One upload | 84 ms for 5 MiB at 500 Mbit/s |
| The backers' run | what it takes beyond the 100 ms of saving |
| The checks | a burst's bundles on each link and then one run, or its runs on all cores, whichever is longer |

Six hops to agree and draw need [the early beacon](../approval/early-beacon.md), which is not in the product. It takes about 28 in all.

R6 says how many must check. Among 600 that is 48, or 72 with a quarter down, or 88 with a third silent. Among 1,000 with a third silent it is 99. A dispute needs 201 or 334 verdicts.
A check of 5 MiB and 100 ms takes 115 ms of a core. 150 machines of 4 cores give about 510, since their hosts withhold the rest.

## On 150 machines

| scenario | the checks of its worst burst | floor, s | p99, s | times the floor |
|---|---|---|---|---|
| `full-reference` | 60 × 48 × 115 ms on 510 cores: 0.65 s | 1.9 | 6.0 | 3 |
| `full-150-down` | 60 × 72: 0.97 s | 2.2 | 7.7 | 3.5 |
| `full-third-malicious` | 60 × 201: 2.7 s | 5.0 | 18.7 | 4 |
| `full-target-light` | 42 × 48, on the 437 cores that its steady load leaves: 0.53 s | 1.8 | 11.6 | 6 |
| `full-thousand-malicious` | 300 × 99 and 233 × 235 more, of 17 ms on average, on 470 cores: 3.1 s | 5.4 | 47.4 | 9 |

[The runs](../../measurements/full-load-fifth-round.md) are of three builds, all on the faster of the machines that we had. On older ones, 150 down took 12.3 s and a hostile third 30.8 s. These are the mean seconds of their slowest 1% of blocks.

| | saved | included | drawn | approved | parent or dispute | proven |
|---|---|---|---|---|---|---|
| reference | 0.7 | 0.1 | 1.3 | 3.5 | 0 | 0.6 |
| 150 down | 0.5 | 0.1 | 1.3 | 2.7 | 0 | 3.3 |
| third | 1.4 | 0.3 | 1.6 | 13.0 | 2.2 | 0.7 |
| light | 2.3 | 1.5 | 1.9 | 4.8 | 0.4 | 1.1 |
| thousand | 30.6 | 3.7 | 2.9 | 10.6 | 0 | 1.0 |

- **The reference** has a median of 4.4 s. Three uploads and cold connections make saving 0.7 s. The checks then fill the cores for over a second, since half of those go to moving the bytes.
- **With 150 down,** the slowest blocks also wait 3 s for their proofs. We did not trace that.
- **With a hostile third,** checks take 1.5 to 1.9 of a machine's 3.4 cores, and moving 1.3 Gbit/s takes the rest. The liars fetch and check too, and disputes meet three bursts, so a queue forms.
- **The light target** needs 110 cores by the floor's count, and fills all 510. Each validator writes to a socket 1,300 times a second.
- **The thousand** needs 125, and also fills all. Its slowest blocks are refused until their chain's earlier ones are final.

**What the floor leaves out is the packets.** On these machines one write costs about 0.14 ms, counting both ends and the tunnel between them. Among 1,000, a large check's 700 messages thus cost more than the check.
Of a full machine there, the tunnel and the kernel take a third, and sockets a sixth. Checks take a sixth, event loops an eighth, and signatures on workers a tenth. Real network cards would take much of the first part away.

## On one machine

| scenario | floor | measured | what is between |
|---|---|---|---|
| `mixed`: fast, heavy, standard, quiet | 0.9, 1.2, 1.2, 0.9 s | 2.1, 2.6, 2.9, 2.1 s | The fast class's median is 1.6 s, with [each stage](../../measurements/cpu-fifth-round.md#mixed) 0.06 to 0.19 s over its hops. The rest of the p99 was not traced. |
| `heavy`: the same classes | 0.9, 1.4, 1.8, 0.9 s, on 7.8 reference cores | 1.2, 2.6, 3.0, 1.3 s, on 15 cores | Five uploads of each bundle, and cores that are [slower than the reference](../approval/one-run.md). |
| `wide-area`, with slow start | 1.4 s | 3.9 to 4.1 s | Its chunks of 103 kB take four round trips on a cold connection, twice. |
| `six-hundred` | 7 cores: 2 for checks, and 5 to verify certificates | 27 cores | Each of 600 validators signs and syncs each block, and follows the relay chain. |
| | 2.8 s, which is two relay blocks at its fitted pace | 6.8 to 8.2 s | The machine is full. |

`mixed` was last played whole on a5fb584b, three times: 2.17, 2.74, 2.85, 2.17; 2.08, 2.56, 2.79, 2.11; and 2.04, 2.56, 2.89, 2.06 s.

## Simulated, with a machine for each validator

| scenario | floor, s | p99, s | what is between |
|---|---|---|---|
| the reference | 1.8 | 3.3 | Five more hops, three uploads, and slow start at every transfer. |
| `full-target`: fast, heavy, standard, quiet | 1.2, 2.2, 3.2, 1.2 | 2.4, 4.5, 5.3, 2.3 | The same, and a tenth of the validators run at half speed. |

The target's checks need 1.4 of a validator's 16 cores, and 65 of its 1,000 Mbit/s. So only time is short there.

## Single mechanisms

| | floor | reached |
|---|---|---|
| Parcels: messages for 512 KiB in one cold round trip | 74 | 106 |
| Messages for 5 MiB in two | 242 | 418 |
| The warm mesh: round trips for a chunk of 238 kB, which takes five when cold | 1, which saves 0.8 s a block | 0.65 s off the standard class's p99 |
| A stalled leader's turn | 0.5 s | 0.57 to 0.81 s in a hurry, and 2 s before it |
