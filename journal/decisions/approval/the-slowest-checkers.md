---
summary: "On real machines a burst's tail was its third-slowest checker. Three more are called, called tickets no longer come last, and an idle machine always checks ahead."
---

# The slowest checkers

**The problem.** On 500 machines of two cores the reference took 2.52 s at the median, and 3.18 at the p99. We read that run's records, of 480 blocks and 26,654 checks, and three of its machines' profiles.

## What a check costs

CPU time in ms. It is a whole 6 s of the machine, divided by its checks, so the rows for packets and signatures include the relay chain and saving. The floors are calculated.

| part | measured | floor | what the rest is |
|---|---|---|---|
| The rules | 113 | 100 | The drill sets it |
| The rented machines' tunnel | 149 | 0 | It is no part of the product, and follows the packets and their bytes |
| Sockets, in the kernel | 34 | 5 | 175 requests and 175 answers at each end. The floor copies and encrypts 5.5 MB twice |
| Decoding | 10 | 4 | The floor only encodes again. It needs the data chunks, [whose holders a producer could choose](../availability/fetching.md) |
| Hashing the chunks that were not fetched, and the bundle for its line | 3 | 3 | No chunk is hashed twice. The format has two different hashes |
| Copies and the rest of the checking thread | 8 | 1 | The coder copies each stripe in and out |
| A new worker, in the kernel | 16 | 4 | The floor clears 6 MB. The rest is its start, its small pages, and interrupts that it was charged for |
| The event loop, with chunk proofs, and the signature threads | 38 | | Mostly votes |

**We had expected to gain by removing copies and page faults.** But the last rows that belong to a check add up to 37 ms, with a floor of 12. All of the difference would save a burst 0.08 s,
and what is safe to take, a copy of each chunk and 512 faults, a fifth of that. The validator's own heap hardly faults: its memory stays resident between bursts. So none of it was built.

From 1.0 to 1.5 s after a burst is due the links are full, and from 1.1 to 1.9 s both cores are. There is nothing left to overlap, and **the median is the machine's.** The tail is not.

## The tail

Strata work: 94% of the validators had six to eight checks in a burst. But the slowest twentieth of the checks ended after 2.43 s, where half had ended at 1.93.

| cause | how we knew |
|---|---|
| With two to spare, a certificate waits for the third-slowest of 55 | For nine blocks in ten that one had ended by 2.77 s, and the sixth-slowest by 2.45. Hosts withhold a core now and then |
| Queues go by ticket, so a called ticket is last in each. An unlucky draw needs 20 of those | All of the 25 slowest blocks but one had calls |
| A validator that had been slow within 10 s counted as overloaded, and waited idle for the inclusion | In 34 of 4,000 cases its first check began after 1.5 s, and not at 0.8. The two that we traced had the beacon in time, and began as a relay block was settled. The records do not show the flag itself |

## The options

[A model](../../../experiments/slowest-checkers/README.md) draws new tickets, and gives each validator the times at which a real one ended its checks. Each further check for all delays everybody by 75 ms.
It has 1,440 blocks, and without a change it is close to the real run. Each row adds to the last one in bold.

| | p50 | p90 | p99 | checks |
|---|---|---|---|---|
| The real run | 2.52 | | 3.18 | 57 |
| **The model, as it was** | 2.50 | 2.92 | 3.43 | 56.6 |
| **An idle validator checks ahead,** taken to gain it 0.6 s | 2.50 | 2.87 | 3.24 | 56.6 |
| Five to spare, alone | 2.51 | 2.73 | 2.97 | 60.5 |
| Called tickets go first of all | 2.53 | 2.78 | 3.09 | 56.6 |
| **Called tickets go in the middle** | 2.53 | 2.81 | 3.12 | 56.6 |
| Three more are called only once half have approved, and a tenth as long again has passed | 2.53 | 2.79 | 2.97 | 60.5 |
| or half as long again, and five more | 2.53 | 2.81 | 3.12 | 57.6 |
| Four to spare | 2.54 | 2.71 | 2.92 | 59.1 |
| **Five to spare** | 2.54 | 2.70 | 2.88 | 60.5 |
| Six | 2.56 | 2.70 | 2.85 | 62.1 |

- **Calling late lost,** though we had expected it to win, since the links are idle by then. A replacement needs half a second, and most stragglers need less.
- **Idle validators cannot take work from busy ones.** Each further level needs over half as many approvals as it has tickets, so volunteers gain nothing unless most take part.
- **The spares are 6% of those called,** and only where a check should take a second, which is from about 4 MiB. An overloaded collector calls none of them.
- **A hostile collector can call any ticket.** So only those up to one and a half times the first level move up, and none at an overloaded validator.

Who may approve, and what a certificate needs, are unchanged. [Another page](../../measurements/the-path-on-version-4.md) has the other scenarios.

## On real machines

All three changes together, on 200 machines of two cores, with 27 chains so that each had the load that it has among 500. One build played both, with 135 blocks in each run, in this order.

| s | p50 | p90 | p99 | a burst's longest, mean |
|---|---|---|---|---|
| With | 2.44 | 2.75 | 2.88 | 2.74 |
| Without | 2.46 | 2.78 | 2.99 | 2.92 |
| Without | 2.38 | 2.76 | 3.07 | 3.00 |
| With | 2.41 | 2.68 | 2.85 | 2.67 |

**They gain 0.16 s of the p99, and nothing of the mean. They cost 47.4 checks a block for 44.9, and 5% more bytes.** That is less than the model's gain among 500. No real run had one change alone.

## Each alone, simulated

One burst among 500, with `--scale 64 --quick --cores 1.3 --hosts 500 --message-us 105 --checkers 2 --slow-hosts 25 --slowdown 1.7`. Cells have seeds 9 and 10. All rows have the rule for checking ahead, which one burst cannot show.

| ms | mean | p90 | the longest | checks |
|---|---|---|---|---|
| Neither | 2773, 2709 | 3293, 3133 | 3454, 3391 | 60.1, 57.7 |
| Called tickets move up | 2795, 2705 | 3327, 3101 | 3479, 3368 | 59.8, 57.9 |
| More spares | 2724, 2635 | 2939, 2865 | 3364, 3307 | 65.5, 61.0 |
| Both | 2722, 2641 | 2940, 2852 | 3293, 3377 | 65.5, 61.0 |

**So the gain here is all the spares'.** Moving called tickets up gains only in the model. The simulator's slow machines are slow all the time, where real ones stall for a moment, but we have not shown that this explains it.
The spares also take a calm burst among 600 to 61 to 66 checks a block, where the aim is 62. We took the shorter wait.

## Surplus checks on uneven links are not cured

`experiments/later-teams/uneven300.toml`, with seed 9:

| | checks begun, and finished | mean, p99 wait, s |
|---|---|---|
| Before | 76.0, 63.9 | 7.3, 10.0 |
| Now | 76.1, 64.8 | 6.7, 10.2 |
| Now, with teams of 3 s for 2 | 84.0, 69.9 | 6.9, 10.2 |

The simulator had not scaled `check_bytes_per_ms` with the bundles, so collectors expected a scaled check to take 0.6 s, and not 1.1. **We guessed that this made the surplus, and it did not:** all three rows have it right.
Its command line now scales it. Tests keep the old figure, with which their limits were set.
