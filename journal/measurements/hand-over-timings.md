---
summary: "The final code in turns with earlier commits. `six-hundred` is a fifth faster than on d7b9d78, `wide-area` is no faster, and `steady` is slower than on the baseline."
---

# The timings at the hand-over

Each table has all its runs, in their order. They are whole scenarios, on an otherwise idle virtual machine of 32 AMD cores without AVX-512. Every block became final, and no promise was broken.
The new code always went first, so it had [the fresh machine](first-run.md). There was no warm-up. Waits are in seconds, and cores are those of all validators together.

    cargo build --release
    target/release/lattice drill scenarios/NAME.toml

## Against d7b9d78

Each turn played `six-hundred`, and then `wide-area --slow-start`.

| `six-hundred` | p50 | p99 | longest | cores | Mbit/s out | MB each |
|---|---|---|---|---|---|---|
| e3e08028 | 5.05 | 6.84 | 7.81 | 28.1 | 3.0 | 72 |
| d7b9d78 | 6.89 | **8.57** | 9.59 | 28.1 | 3.9 | 63 |
| e3e08028 | 4.92 | 6.83 | 7.85 | 27.1 | 2.9 | 72 |
| d7b9d78 | 6.78 | **8.47** | 9.68 | 27.8 | 3.6 | 61 |
| e3e08028 | 5.46 | **8.22** | 9.97 | 28.3 | 3.0 | 73 |
| d7b9d78 | 6.55 | **9.26** | 10.21 | 27.9 | 3.8 | 62 |

The median p99 fell by a fifth. But **one run of three [missed the 8 s](../bugs/bug-440-six-hundred-misses-its-limit.md),** and the machine is as full as before. The drill now fits a block time of 1.4 s, where it fitted 0.75.

| `wide-area` | p50 | p99 | longest | cores | Mbit/s out | MB each |
|---|---|---|---|---|---|---|
| e3e08028 | 2.28 | 3.91 | 3.92 | 17.1 | 18.2 | 102 |
| d7b9d78 | 2.27 | 3.96 | 3.97 | 16.1 | 18.0 | 89 |
| e3e08028 | 2.32 | 4.06 | 4.06 | 17.2 | 18.4 | 102 |
| d7b9d78 | 2.30 | 3.95 | 3.97 | 16.0 | 18.2 | 91 |
| e3e08028 | 2.32 | 4.03 | 4.41 | 17.3 | 18.7 | 103 |
| d7b9d78 | 2.31 | 4.08 | 4.08 | 16.3 | 18.2 | 90 |

**Here nothing was gained, and it takes 7% more CPU.** With slow start, all six runs miss the file's 2.2 s.

## Against the baseline

This was another fresh machine. All runs passed the file's 4 s.

| `steady` | p50 | p99 | longest | cores | Mbit/s out | checks a block |
|---|---|---|---|---|---|---|
| 2d05ef59 | 0.70 | 2.88 | 3.00 | 23.7 | 18.2 | 42.7 |
| e62e525 | 0.53 | 2.23 | 2.44 | 19.5 | 24.8 | 59.5 |
| 2d05ef59 | 0.63 | 2.45 | 2.76 | 22.6 | 19.4 | 42.6 |
| e62e525 | 0.51 | 2.14 | 2.37 | 19.2 | 25.0 | 60.1 |
| 2d05ef59 | 0.67 | 2.50 | 2.75 | 23.1 | 18.3 | 42.6 |
| e62e525 | 0.51 | 2.20 | 2.33 | 19.1 | 24.6 | 60.1 |

**The final code is slower than [the baseline](baseline.md).** By the medians, its p99 is 14% longer and its p50 32%. It takes 21% more CPU, and sends 26% less. An earlier commit [had reached a p99 of 1.35 s](earlier-figures.md).

**We did not find the cause.** Most of the p99 is the wait for a burst's approvals, which rose from about 1.45 to 1.8 s. Three things have been added that cost CPU on a full machine, and none was timed here:

- Rules run in [worker processes](../decisions/rules/compiled-runs.md). The kernel now takes 5.2 cores, where it took 3.7.
- [Approvals are summed](../decisions/approval/summed-approvals.md), so every validator checks more pairings.
- The fitted block time is 187 ms, and was 234.

The faster engine cannot show here, since `cost_ms` is a time under whichever engine a commit has.

## `heavy`

It was played once on e3e08028, after that commit's third turn above, and passed on 14.9 cores. [On slower cores it fails.](../decisions/approval/slow-backers.md)

| class | p50 | p99 | longest | limit |
|---|---|---|---|---|
| fast | 1.03 | 1.16 | 1.38 | 2.5 |
| heavy | 2.30 | 2.62 | 2.62 | 5 |
| standard | 2.81 | 3.03 | 3.03 | 5 |
| quiet | 1.08 | 1.29 | 1.46 | 2.5 |

## Earlier runs, of a5fb584b

These led to the two last fixes. They were on a third machine of the same kind.

| scenario | p99 | cores |
|---|---|---|
| `six-hundred`, three times | **19.33** on the fresh machine, then 6.31 and 5.94 | 28.7, 26.2, 26.1 |
| `mixed`: fast, heavy, standard, quiet | 2.17, 2.74, 2.85, 2.17 | 21 to 22 |
| again | 2.08, 2.56, 2.79, 2.11 | |
| again | 2.04, 2.56, 2.89, 2.06 | |
| `heavy`, cut to 36 s | **2.62, 17.15, 13.66,** 1.64 | 26.1 |

Its two later runs of `six-hundred` are better than any of the final code's. The two commits were never played on one machine, so we cannot say whether the code or the machine made the difference.
