---
summary: "Why the quick proof moved the median of `wide-area --slow-start`, and not its p99."
---

# The tail of `wide-area`

**The question.** The quick proof moved the median of `wide-area --slow-start`, but [its p99 stayed at 3.7 s](quick-proofs-on-one-machine.md). Which step holds the slowest blocks?
Its 150 validators need 32 idle cores. Ours were full of builds, and the p99 there was 26 s. So we borrowed one machine of that size.

**The answer is that the machine is full.** In one run of 31 s on dbfcd1be, with `--timeline`, the p50 was 1.79 s and the p99 4.14. The slowest blocks are always the eight of 5 MiB that fall due together, and all had quick proofs.

| seconds from when due, for half and 90% of the validators | the typical block | those of 5 MiB |
|---|---|---|
| saved | 0.28, 0.29 | 0.81, 0.96 |
| a check has begun | 1.01, 1.23 | 1.59, 2.10 |
| fetched | 1.23, 1.41 | 2.21, 2.62 |
| rebuilt | | 2.60, 3.20 |
| run | 1.35, 1.51 | 2.91, 3.54 |
| proven | 1.74 | 3.25, 3.86 |

- Between bursts, the 150 validators keep about 17 of the 32 cores busy, mostly with five relay views a second. In a burst all 32 are full for 0.6 to 2 s, and the longer that lasts, the longer the burst waits: from 3.1 to 4.2 s.
- A rebuild needs about 20 ms and a run 10, but they take 0.4 and 0.3 s. Checks have a low priority there, and their threads waited for a core 17 times as long as they ran.
- With a core for each check, those blocks would take a calculated 2.8 s.

We did not play version 3 with its steps logged, so we cannot say how it reached the same p99 without the quick proof.
