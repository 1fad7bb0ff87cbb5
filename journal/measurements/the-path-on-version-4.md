---
summary: "The simulated waits of version 4 beside their aims, why attacks still miss theirs, and two noisy comparisons on one machine."
---

# The path on version 4

## Simulated

All have round trips of 100 ms, 500 Mbit/s, slow start and eight cores for each validator. The build is that of 68bb1dec, so it lacks the last change to the shortage rule. Cells have seeds 9, 10 and 11.

| | load | aim | p99, s | checks a block |
|---|---|---|---|---|
| `small` | 60 blocks of 100 kB among 600, spread over 6 s | 1.4 | **Missed:** 1.44, 1.45, 1.41 | 72, 73, 74 |
| `burst` | 60 blocks of 5 MiB at once, among 600 | 2.1 | **Met:** 1.87, 1.88, 1.87 | 61, 61, 66 |
| `worst` | Four bursts of 24 among 200. A third censor, withhold chunks and proposals, and never approve | 10 | 9.5, 9.2, and **13.6, a miss** | about 60 |
| `third600` | Three bursts among 600, with a third attacking | 8 | **Not played.** One run was stopped unfinished. The last figure, of an earlier build, is 8.05 | |
| `full-target` | | | **Not played.** One run was stopped unfinished, for want of CPU | |

With under a hundred blocks, the p99 is the longest wait. All ran with `--quick`, and all but `small` with `--scale 64`.

**`small` has a floor of 1.0 s,** which is 20 hops, and a mean of 1.22. In seed 9 a block took 0.33 s to be saved, 0.08 to be included, 0.51 to be drawn and 0.32 to be approved and proven.
[Seats for small blocks](../decisions/approval/seats.md#what-seats-gain-by-themselves) would meet the aim, but add an entry for each where CPU is short.

**Censoring backers are not what makes `worst` slow.** We had thought so. In seed 9 of the build before, no block took over 3.1 s to be saved, and the slowest three took 0.7, 0.8 and 2.1.
They then waited up to 2.3 s for an honest leader, and 6.7 s for their approvals. The block of 13.6 s was saved in 0.8, and approved in 11.3. The build before took 11.4 s on that seed.

That block's draw was short of honest tickets: it needed level 64, and one block in a thousand needs over 61. The trace of a shorter replay has a round of calls every second or two, each for the few that seem to be missing.
Each new team begins again from the lowest tickets that have not approved, and so probably calls the same liars.

| tried, or thought of | outcome |
|---|---|
| Four collectors in a team | 9.2, 9.3 and 13.6 s. No gain |
| A later team takes those below the highest approval for no-shows | Not built. On uneven links those are only slow, so it would add to [the surplus checks](../decisions/approval/running-and-queued-checkers.md#a-second-try) |

## On one machine

Each pair was played in turns on 32 AMD cores, [as before](seats-on-one-machine.md). **The host withheld so much CPU that these runs neither meet nor miss an aim,** except the one in bold. A run asks for about 1,850 s.
Every block became final. Every run but that one's `mixed` failed with one to five violations. Those are presumably its limits on the wait, but we did not read their text.

| | withheld, s | `wide-area --slow-start`, p50 and p99 | `mixed`, p50 and p99 |
|---|---|---|---|
| db9eea03 | 415 | 1.86, 3.57 | 2.98, 6.35 |
| **68bb1dec** | **23** | **1.58, 2.82** | **1.48, 2.29** |
| db9eea03 | 474 | 2.26, 4.08 | 2.03, 3.16 |
| 68bb1dec | 303 | 2.14, 3.65 | 1.92, 2.77 |
| db9eea03 | 381 | 2.08, 3.65 | 2.24, 3.44 |
| 68bb1dec | 318 | 2.04, 3.56 | 1.89, 2.79 |

68bb1dec adds [the changes for slow checkers](../decisions/approval/the-slowest-checkers.md). It was faster each time, but also had less withheld each time, so no gain is shown. Its quiet run is like the earlier ones, and misses `wide-area`'s aim of 2.6 s.

Version 3 and the final code, on a machine that was noisier still:

| | withheld, s | `wide-area --slow-start`, p50 and p99 | `mixed`, p50 and p99 |
|---|---|---|---|
| aaa20719 | 2,026 | 5.92, 18.45 | 7.22, 27.71 |
| cba5358c | 1,156 | 4.69, 9.99 | 5.91, 9.23 |
| aaa20719 | 932 | 3.66, 5.62 | 3.94, 17.45 |
| cba5358c | 741 | 2.90, 4.41 | 2.64, 4.44 |
| aaa20719 | 725 | 3.05, 5.19 | 4.28, 17.74 |
| cba5358c | 672 | 2.82, 4.36 | 2.51, 3.68 |

The fourth and fifth rows had about as much withheld. There version 4 takes a quarter of the time on `mixed`, and 0.8 s less on `wide-area`. Both are p99s.
