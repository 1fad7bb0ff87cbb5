---
round: 1
topic: "Load"
summary: "Changes are compared with the first commit that ran end to end, on one scenario."
---

# The baseline

The baseline is commit `e62e5252f95decc77127cd804b87fb43f9a36715`, the first that ran end to end. The
yardstick is `scenarios/steady.toml`: 150 validators, 60 uneven chains, no faults. In a checkout of each
commit, in turn, three times:

    cargo build --release -p lattice-cli
    target/release/lattice drill scenarios/steady.toml

## Against ad39552

On an otherwise idle machine with 32 cores (AMD EPYC). These are all the runs, in their order, and each passed.

| commit | pace | p50 | p99 | longest | cores in all | Mbit/s out | checks a block |
|---|---|---|---|---|---|---|---|
| baseline | 234 | 0.53 | 2.64 | 3.65 | 20.3 | 25.4 | 60.2 |
| ad39552 | 200 | 0.43 | 1.70 | 1.86 | 17.5 | 18.8 | 53.9 |
| baseline | 234 | 0.52 | 2.16 | 2.38 | 19.2 | 25.1 | 60.1 |
| ad39552 | 200 | 0.43 | 1.65 | 1.78 | 16.9 | 18.3 | 53.9 |
| baseline | 234 | 0.51 | 2.15 | 2.31 | 19.2 | 25.4 | 60.2 |
| ad39552 | 200 | 0.42 | 1.68 | 1.76 | 17.0 | 18.5 | 54.0 |

The medians fell by 22% for the p99, 12% for CPU and 27% for traffic. The fall in the p99 is as large as the baseline's
own spread, and its best run is 0.45 s behind our worst. Dear blocks now [get fewer checks](../decisions/approval/reserve.md#dear-blocks-start-lower).

## Against e1ab49b

On an otherwise idle machine with 32 cores (AMD EPYC), with a relay block every 234 ms. These are all
the runs, in their order. Each passed, with 900 of 900 blocks final. Waits are in seconds. Memory and
traffic are a validator's: the mean, and the most of any.

| commit | p50 | p99 | longest | cores in all | Mbit/s out | MB | checks a block |
|---|---|---|---|---|---|---|---|
| baseline | 0.53 | 2.54 | 2.73 | 19.92 | 25.6, 36.6 | 84, 135 | 60.3 |
| e1ab49b | 0.51 | 1.93 | 2.07 | 18.03 | 24.0, 33.9 | 80, 135 | 58.4 |
| baseline | 0.50 | 2.12 | 2.25 | 19.04 | 25.3, 33.6 | 84, 142 | 60.3 |
| e1ab49b | 0.50 | 1.85 | 2.08 | 17.89 | 24.1, 33.1 | 80, 140 | 58.5 |
| baseline | 0.52 | 2.20 | 2.40 | 19.12 | 24.9, 36.9 | 83, 142 | 60.1 |
| e1ab49b | 0.50 | 1.96 | 2.10 | 18.32 | 24.2, 33.5 | 81, 138 | 58.8 |

| median (range) | baseline | e1ab49b | change |
|---|---|---|---|
| p99 wait, s | 2.20 (2.12 to 2.54) | 1.93 (1.85 to 1.96) | -12% |
| cores a validator | 0.127 (0.127 to 0.133) | 0.120 (0.119 to 0.122) | -6% |
| Mbit/s out a validator | 25.3 (24.9 to 25.6) | 24.1 (24.0 to 24.2) | -5% |

The gains are small. Every new run beat every baseline run on all three figures. But the p99 fell by
0.27 s and the baseline's own runs span 0.42 s, so three runs do not settle its size. The median wait
did not move.

Most of the p99 is the stage from the draw to approval: 1.47 to 1.82 s in the baseline, and 1.25 to
1.31 s now. Most work since the baseline went into faults, disputes and 600 validators, and this
scenario has none of those.
