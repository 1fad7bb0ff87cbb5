---
topic: "Tests and reviews"
summary: "The one-machine scenarios with faults, liars and changes, played whole. None gave a wrong answer. The three of 600 validators had too few cores, and broke the 60 s."
---

# The scenarios before the hand-over

Most scenarios had not been played since this round rewrote the executor, capacity, approvals, repair and the relay chain's pacing. So we played them whole and unchanged, each judged by its own limits.
**No run lost a block, gave a wrong answer, finalized an invalid block or punished an honest validator.** The stopped run of `narrow-links` was not audited.

The machine had 32 threads of a Xeon, and other work filled those that a drill did not have. So most drills got fewer than their files ask for, and the figures are no benchmarks.
Those marked † had their threads to themselves. The others had priority, while builds took what they left idle.

    taskset -c CORES lattice drill scenarios/NAME.toml

## Every run

Waits are in seconds. "Trial" is e943bc13 with the fix of bug 860. The final code differs from 1cc2ade6 by later fixes, which these runs have not met.

| scenario | commit | cores, and the file's | verdict | p50 | p99 | longest | recovery |
|---|---|---|---|---|---|---|---|
| `turnover` | 754a8bc6 | 18† of 32 | passed, for the first time | 1.8 | 4.2 | 5.6 | 3.8 |
| `smoke` | 754a8bc6 | 2† of 2 | passed | 0.5 | 1.2 | 1.2 | |
| | e3e08028 | 2 | passed | 0.4 | 0.9 | 0.9 | |
| `amnesia` | 754a8bc6 | 4† of 8 | passed | 2.2 | 30.3 | 33.3 | 19.3 |
| | 1cc2ade6 | 4 | passed | 3.1 | 28.9 | 31.7 | 15.8 |
| `split-jury` | 754a8bc6 | 6† of 8 | passed | 2.3 | 13.8 | 14.8 | 12.3 |
| `interrupted-trials` | 754a8bc6 | 4† of 8 | passed | 19.8 | 42.8 | 46.9 | 32.0 |
| `hostile-owners` | 754a8bc6 | 4† | passed | 0.9 | 2.8 | 2.8 | |
| `liars` | 754a8bc6 | 12 of 32 | passed | 1.6 | 4.0 | 4.7 | |
| `hostile-leaders` | 754a8bc6 | 16 of 32 | passed | 8.9 | 14.3 | 17.5 | |
| `every-owner-attack` | 754a8bc6 | 4† | **failed** | 2.0 | 14.7 | 14.7 | |
| | the same, with a log of each block | 4 | **failed** | 1.3 | 11.9 | 11.9 | |
| | half of the fix | 4 | **failed** | 1.7 | 11.0 | 11.0 | |
| | trial, with that log | 4 | passed | 2.3 | 7.1 | 7.1 | |
| | e3e08028 | 4 | passed | 2.0 | 6.6 | 6.6 | |
| `flapping` | 754a8bc6 | 4 of 8 | **failed** | 7.5 | 41.6 | **79.6** | 78.4 |
| | trial | 8 | passed | 0.9 | 3.4 | 4.6 | 4.1 |
| `crashes` | e3e08028 | 4 of 32 | **failed** | 35.3 | 112.1 | **126.8** | 102.9 |
| | e3e08028 | 8 | passed | 1.4 | 47.3 | 51.9 | 31.1 |
| `narrow-links` | 754a8bc6 | 18 of 32 | **collapsed,** and we stopped it | | | | |
| `dispute-flood` | 1cc2ade6 | 22 of 32 | **failed** | 50.2 | 95.8 | **101.9** | |
| | 754a8bc6 | 22 | **failed** | 59.8 | 103.7 | **115.7** | |
| `cascade-heavy` | 1cc2ade6 | 22 of 32 | **failed** | 66.7 | 102.2 | **109.9** | 85.3 |
| `fetch-storm` | 1cc2ade6 | 22 of 32 | **failed** | 41.6 | 63.1 | **64.6** | |
| `cascade` | | | not played | | | | |
| `churn-hour`, cut to 260 s, with a retention of 60 s and all liars from 100 s | trial | 4 of 8 | passed | 0.6 | 2.6 | 3.5 | 1.3 |
| `churn-hour`, with a retention of 10 minutes | e3e08028 | 4 | passed | 0.8 | 6.2 | 13.7 | 9.0 |

## What failed, and why

- **`every-owner-attack`** found [bug 860](../bugs/bug-860-tiny-hand-ins-starve-others.md), which is fixed.
- **`flapping` and `crashes` on four cores** were our own thrift. `crashes` took 3.8 of them before its long outage, so it had nothing to catch up with ([bug 45](../bugs/bug-45-too-little-cpu.md)).
  The second run of `flapping` had both more cores and the fix of bug 860, so it does not show which helped.
- **`narrow-links`** filled its 18 cores, and had 2,233 of 6,000 blocks final after 120 s. The drill also ran out of its 20,000 open files. A third of the CPU went into BLS, and a tenth into workers.
  [It once took 19.5 cores](slowest-blocks.md), so this run could not have passed. **Whether it passes on 32 is not known.**
- **`dispute-flood`** is [bug 212](../bugs/bug-212-dispute-flood-is-slow.md). The older commit fails alike, so the last changes did not cause it.
- **`cascade-heavy`** is [bug 863](../bugs/bug-863-a-backlog-that-stays.md).
- **`fetch-storm`** took 18 to 20 of its 22 cores before any fault, and fell behind (bug 45). Accepted blocks took at most 24 s. It too has not been played on 32.

We held no ceremony of 600. [It would take about 29 core-hours](../decisions/epochs-and-versions/changing-validators.md#figures), which is more than all these runs took.

## The hour

    lattice drill scenarios/churn-hour.toml --retention-ms 600000

It passed, sampled as in [churn.md](churn.md#the-hour). All 14,880 honest blocks became final. At the end 2,798 blocks were rebuilt and 12,869 were gone, none too soon. **But only the handles are shown to be level.**

![Memory, file handles, disk and the wait](churn-hand-over.svg)

| medians in minutes | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 |
|---|---|---|---|---|---|---|
| resident memory in MB, without workers | 86 | 103 | 108 | 108 | 109 | 117 |
| the same of the four that never restarted | 82 | 96 | 103 | 109 | 109 | 116 |
| handles | 160 | 260 | 241 | 217 | 217 | 216 |
| disk in MB | 16 | 36 | 36 | 36 | 40 | 44 |
| the wait in s | 0.6 | 0.7 | 0.8 | 0.9 | 0.9 | 1.0 |
| its p99 | 2.5 | 3.5 | 3.8 | 5.2 | 8.0 | 7.3 |

- **The wait rose.** From minute 31, drills of 600 validators ran on the other threads and on the same disk for most of the time. That is the likely cause, since the longest wait of the last minute was 3.0 s, as in the first. But the run does not rule out ageing.
- **The disk** grew by 6.5 MB through [bug 862](../bugs/bug-862-evidence-holds-up-pruning.md). Chunks took 24 to 28 MB from minute 10 on, and were highest at the end.
- **Memory** gained about 4 MB in ten minutes, in the processes that never restarted. In earlier hours such a creep was the allocator's. We did not measure the live heap this time, so a leak is not ruled out.
