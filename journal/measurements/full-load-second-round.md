---
round: 2
topic: "Load"
summary: "On 64 machines the rebuilt pipeline does fewer checks and waits as long. Packets seem to be the limit, and 1,000 validators still overload it."
---

# The rebuilt pipeline on 64 machines

**None of the four targets is met, and 1,000 validators with 300 chains still break the 60 s promise.** At 600
validators the rebuilt pipeline waits about as long as f62fe12 does on the same machines, with fewer checks. In no run
did anything wrong become final, and nothing that was saved was lost.

The machines are virtual, with 8 cores each and 100 ms of round trip between any two. TCP uses BBR and packets of
60,000 bytes. We had three different sets of them, and they were slower than the first round's: the drill calibrated
135,000 to 180,000 rounds a millisecond, against 188,000. Every row is **one shortened run**, in which faults begin
at 12 s. Waits are in seconds.

| scenario | set | commit | s | final | p50 | p99 | target | checks |
|---|---|---|---|---|---|---|---|---|
| `full-healthy` | 1 | 4045b89 | 48 | all | 4.39 | 5.35 | 3.8 | 71.7 |
| | 2 | 5510ae8 | 24 | all | 4.73 | 5.63 | | 61.0 |
| | 2 | **f62fe12** | 24 | all | 4.70 | 5.72 | | 63.7 |
| | 3 | 2f7b2bc | 48 | all | 4.62 | 5.39 | | 59.9 |
| `full-150-down` | 2 | 5510ae8 | 36 | all | 6.57 | 9.73 | 5.5 | 81.4 |
| `full-third-malicious` | 2 | 5510ae8 | 48 | all | 20.0 | 32.1 | 18 | 94.8 |
| | 2 | **f62fe12** | 48 | all | 25.7 | 33.8 | | 130.2 |
| `full-thousand` | 1 | 4045b89 | 6 | all | 4.61 | 13.5 | 5.2 | 84.0 |
| | 1 | 4045b89 | 42 | **996 of 2,100** | never | never | | 178.9 |
| | 3 | 2f7b2bc | 42 | all | 50.6 | **78.1** | | 101.3 |

f62fe12 had given 4.76 and 21.0 s on other machines, so the machines matter more than anything that we changed.
Rows from different sets cannot be compared.

## The bottleneck was not where we looked

We had guessed that the relay chain's bytes and the number of checks set the wait. Both fell, and the wait did not.
So we sent probes between the machines during a burst, and sampled their processes.

All of a machine's traffic passes through a tunnel that **one thread** serves, first in, first out. That thread was
at 90 to 100% for 2 s of each healthy burst, and for 3 s of a burst at 1,000 validators. Meanwhile the round trip rose
from 100 ms to between 150 and 800, for votes as much as for chunks. The validators used at most 6.5 of the 8 cores.

| one machine, one burst (estimated from the counts) | packets | MB | the tunnel is full for |
|---|---|---|---|
| `full-healthy` | 115,000 | 760 | about 2.2 s |
| `full-thousand` | 170,000 | 330 | about 3.2 s |

Those two points fit about 19 µs a packet and little for the bytes, so we think that **packets are the limit**. It is
an inference from two rough figures. A check takes one request and one chunk from each of 200 holders, or 334 at 1,000
validators, and TCP acknowledges each. In the last run at 1,000, those were 32 million of 45 million messages.

## Collectors called too many, twice

A collector should call about 55 checkers. On the first set it called 72, and its certificates had 59 approvals
instead of 49. The first checkers flood the network at the very moment when the other tickets are on their way. The
collector waited at most 200 ms after a third of the tickets, and with half of them a certificate seems to need twice
the level. The simulator had not shown this, because there each validator has a link of its own.

| the collector calls | checks, unit model with late tickets | 64 machines | `six-hundred`, 24 s |
|---|---|---|---|
| at most 200 ms after the first third | 110 | 71.7 | 76 (36 s, another machine) |
| after a silence (5510ae8) | under 58 | 61.0 | 68.8 |
| the same, but longer while the live validators' tickets are missing (2f7b2bc) | under 58 | 59.9 | 58.6 |

The last figure for `six-hundred` is from a first form of that rule, which waited a whole second whenever the count was
three standard deviations short. That cost one healthy block in the unit model's 200 a second, which is the 99th
percentile's territory. So the silence now grows with the shortfall instead. The target of 57 checks is still missed.

## What did not help

On the second set we tried other values for fetching, one run each. The checkers had asked for 15% more chunks than
they needed.

| time-out | least window | chunks asked beyond need | p50 | p99 |
|---|---|---|---|---|
| as it is | 8 MiB | 15% | 4.73 | 5.63 |
| 70% slack, and 2 s at first | 8 MiB | 8% | 4.86 | 5.88 |
| the same | 16 MB | 8% | 5.05 | 6.11 |
| the same | 5 MB | 7% | 4.71 | 6.03 |

Fewer needless requests did not shorten the wait. A few machines were far behind the rest in each run: the slowest got
15 to 30% as many approvals into certificates as the mean. Early replacement probably pays for itself there. We
kept the values.

## 1,000 validators

The first run collapsed for good: once the delay was seconds, producers and backers repeated themselves, and that kept
the delay up ([congestion](../decisions/capacity/congestion.md)). With those bounds and [admission](../decisions/capacity/admission.md) the network now works the
load off, and is idle again at 108 s. Deliveries of chunks fell from 20 million to 2.2 million, where 2.1 are needed.

It is still overloaded. Four times the relay chain stood still for 11 to 20 s, and blocks waited up to 68 s at p99 to be
admitted and saved. We believe that the fetches for a large inclusion fill the tunnels so that views time out, but
have not shown it. The budget counts bytes and blocks, and cannot see that a check costs packets in proportion to the
number of validators.

## What to try next

1. **Fewer packets for a check.** A validator checks about five blocks of a burst, each from other holders. If it asked
   the same holders for all of them, requests and answers would share packets. That costs decoding, about 11 ms a check.
2. **Let the relay chain's delay hold back fetches.** The window has a floor of 8 MiB for each validator, which is
   far too much when sixteen share one link. A smaller floor did not help at 600, but was not tried at 1,000.
3. Count packets in the simulator's links, and let validators share one, so that this can be seen on one machine.

Not run at all: the whole scenarios, `full-thousand` under attack, and `full-healthy` with CUBIC at 500 Mbit/s.
