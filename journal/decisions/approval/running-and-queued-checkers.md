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

## A second try

We traced every call, among 600 for one burst and among 300 for three. Few of the surplus checks come from the first team's no-shows. Most come from one collector of a later team, who calls 30 to 80 at once, some of them after a certificate exists.
R6 needs 3.3 more approvals for each further six tickets. So each missing checker takes over two replacements, and if those are expected to fail as often, a third missing takes the whole ceiling.

Simulated among 300, with one seed ([the patch](../../../experiments/later-teams/README.md)). A certificate had about 51 approvals.

| | checks a block | mean, p99 wait, s |
|---|---|---|
| As it is, on two commits | 77.0; 70.8 | 7.5, 12.3; 7.5, 12.6 |
| A collector that was shown a certificate calls nobody, and checkers put that block last | 72.0 | 7.3, 13.4 |
| And later teams gather tickets for longer | 79.0 | 7.3, 12.1 |

**We had guessed that later teams call so many because they have heard too little.** When they waited, they made the same calls for no-shows: a third of the first checkers really were still fetching.
Among 600, a least wait of 3 s for no-shows made 69.7 checks for 73.3 in the first burst, with the same waits. Over three bursts the code before this try made 131.

**Within one block no rule can do it.** A third who are slow look just like a third who lie, and whatever the slow ones say, liars can say too. So whoever waits for the one waits as long for the other.
Only memory can tell them apart, such as who has signed the last hundred certificates. Liars would then have to work for each delay, but could still save it for the slowest 1% of the blocks. That was not built.
