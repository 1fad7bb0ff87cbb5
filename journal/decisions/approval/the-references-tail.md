---
summary: "The reference's slowest blocks were those of its first burst, so a large network's first window now fits its stated link. Little else is left in a check."
---

# What is left of the reference's tail

**The problem.** On 500 machines of two cores, commit 38ec8e39 took 2.68 s at the median and 3.18 at the p99, against a target of 3.0. We read the records of its eight bursts, and one machine's profile.

## The first burst

The five slowest of 480 blocks were all in the first burst, whose median was 2.95 s. The others' were 2.58 to 2.80. These are medians over the validators that had seven checks or more.

| s | the sixth check begins | the seventh is fetched | and has run |
|---|---|---|---|
| The first burst | 1.37 | 1.99 | 2.51 |
| The third | 0.80 | 1.72 | 2.25 |

The window began at 8 MiB, which is a bundle and a half, and took the burst to grow. Among 200 validators or more it now begins with what the stated link carries in 0.4 s, up to 32 MiB.
Smaller networks keep 8 MiB: we have no measurement that shows a gain there, and [a wide first window has choked a thin link](../../bugs/bug-38-thin-links.md).

Simulated with `--rented` and `--set first_window_bytes=`, one burst of 54 blocks of 2.5 MiB among 200:

| seeds 9, 10 and 11, ms | mean | the longest |
|---|---|---|
| 8 MiB | 2553, 2558, 2524 | 2838, 2798, 2678 |
| 22 MB | 2502, 2514, 2482 | 2768, 2732, 2664 |

**So it gains about 0.05 s, once after each start.** With 27 blocks of 5 MiB the longest gained only 0.01. It was not played on real machines by itself. The rest of that burst's delay is in uploads and the first runs.

## What we looked at, and left

| idea | what it could gain | how we knew |
|---|---|---|
| Drop a check once its block has a certificate | 0.007 s of the p99 | We replayed each validator's real checks without those. The news comes after 2.5 s, when few are left |
| Decode faster, or copy less | Under 0.08 s, if it cost nothing | The checking thread has 6% of the busy time. The rules have 38%, and the tunnel over a quarter |
| Ask for no spare chunks | 0.03 s of CPU, and each fetch would wait for its slowest holder | Calculated |
| Even out the checks | About 0.1 s | Validators had 6 to 9, and each adds 0.13 s. But one host's last check varies by 0.18 s from burst to burst. The uneven part is the calls, which strata cannot spread |
| **Let an idle leader wait 80 ms for more seats** | About 0.09 s | In seven bursts of eight, the first view carried one seat, and the other 59 waited 0.14 to 0.20 s for the next. Their beacon came after 0.8 to 1.0 s, and their chunks after 0.6 |

The last is the best that is left. We did not build it, since a lone large block would lose as much, and only many machines can show whether the view would then be slowed by the spreading chunks.

[Surplus checks on uneven links](running-and-queued-checkers.md#a-second-try) were not tried again.
