---
summary: "A collector's stall timer counts the block's run, and a stream of late approvals counts on uneven links. The heaviest cascade remains."
---

# Checkers who are only running or queued

**The problem.** With no fault, uneven real machines made 89 and 117 checks a block, where 51 are needed. And at a peak of blocks of 2 s, nearly every block was called stalled: 3,041 calls for 1,029 blocks, and 73.5 checks each.

## Reproducing it

Slow workers alone do not start it. Simulated among 600, with 60 blocks of 5 MiB at once and a tenth of the validators three times as slow:

| links | checks a block | p99 |
|---|---|---|
| 175 Mbit/s each, shared fairly | 60 | 5.3 s |
| 110 Mbit/s, one queue | 64 | 8.4 s |
| **From 37 to 262 Mbit/s, one queue, 60 µs a packet** (`scenarios/uneven.toml`) | **99** | 14.5 s |

That stands in for links that four share, which the simulator cannot play. A trace showed two kinds of large calls. In one, the first half had come within the time that a check should take, so the approvals that were still coming were ignored. The other came after the first rounds, when they are ignored on purpose.

## The options

The model in `policy/src/collector/tests.rs`, for 200 blocks among 600. More checks slow nobody there, so it shows only the price. Cells are checks, and the median and p99 in seconds. A is the time of the first half.

| checks take | before | any trickle, if A is over 0.5 s and the run | **only one that explains half of the missing** (played until 2A) | that until 3A | until 4A |
|---|---|---|---|---|---|
| 0.5 to 3.5 s, by the link | 97; 2.5, 3.4 | 61; 2.65, 3.55 | 63; 2.65, 3.55 | 63; 2.65, 3.55 | 62; 2.65, 3.55 |
| 0.7 s, σ = 0.6 | 98; 2.0, 2.3 | 60; 2.05, 2.55 | 60; 2.05, 2.55 | 60; 2.05, 2.55 | 60; 2.05, 2.55 |
| 1.2 to 13 s, by the link | 100; 6.85, 10.2 | | 100; 6.85, 10.2 | 79; 7.05, 11.3 | 75; 7.05, 11.3 |
| 0.7 s, σ = 0.2, a third silent | 101; 2.6, 4.05 | 101; 2.65, 5.25 | 101; 2.6, 4.1 | 101; 2.6, 4.1 | 101; 2.6, 5.6 |
| 0.7 s, σ = 0.6, a third silent | 116; 4.5, 6.5 | 115; 4.8, 6.5 | 116; 4.75, 6.5 | 110; 5.0, 7.7 | 107; 5.25, 8.05 |
| 0.7 s, and a third drip theirs | 144; 2.6, 3.7 | 136; 2.65, 4.4 | 144; 2.6, 4.1 | 144; 2.6, 4.1 | 142; 2.6, 5.35 |

So where the chosen rule acts, it saves a third of the checks, and costs up to 0.4 s in a model where those cost nothing.

- **A longer window is the only thing that helps the heaviest case,** and it costs over a second under attack. So it is not taken. Simulated among 300, one seed, a window of 4 s made 66 checks for 76, with the same waits.
- **We were wrong to demand a stream everywhere.** The model gained a second under attack by it, but the simulator made 86 and 93 checks, for 69 and 87.
- **Words from checkers** ("I have begun", "I decline") were not built. In a burst every queue is over a second, so all would decline, and a liar says that it has begun.

**`scenarios/uneven.toml` is not cured.** Its slowest links cannot carry their share, and its first half is slower than a check should be, where the old rule already applied.
