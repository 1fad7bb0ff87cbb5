---
summary: "Collectors plan a long run without the slowest checkers, and replace fewer no-shows while approvals still come."
---

# Slow checkers are planned for, and late ones are not all replaced

[The protocol](argument-approval.md#adding-checkers-without-a-cascade) has the rules.

## A slow tenth set the wait of long runs

In `full-target` a tenth of the machines have half the speed. Two spares among 50 checkers seldom cover them, so most blocks with a run of 1 s waited for a run of 2 s.
These are its first 8 s, simulated on one seed:

| | standard: p50, p99 | heavy | checks for each block, of all classes |
|---|---|---|---|
| two spares | 5.11, 6.09 s | 3.85, 4.85 s | 58 |
| ten spares for every block | 4.50, 5.28 s | 3.61, 4.47 s | 71 |

Short runs gained almost nothing. So only a run of 0.5 s or more gets the further checkers, and not from a collector that is overloaded. Checkers could instead state their speed, which would cost nothing where all are alike, but needs a new field.

## On busy machines, late checkers looked like no-shows

On 150 machines whose CPUs were full, `full-target-light` made 96 checks for each block, where about 52 are needed. Checks then take very different times, so a quarter are missing after 1.5 times the median.
They were all replaced, with a margin, and again in each round.

A no-show never answers, while late approvals keep coming. So the collector counts those of the second half of its wait, and expects twice as many more.
The model in `policy/src/collector/tests.rs` gave these figures for 400 blocks among 600, with lognormal times. In it, more checks slow nobody, so it shows only the price. Cells are checks, and the median and p99 in seconds.

| median check, and its spread | before | **until 2.25A** (played with 2.2) | until 1.8A | without an end |
|---|---|---|---|---|
| 1.4 s, σ = 0.6 | 182; 3.7, 4.3 | 82; 3.8, 4.8 | 109; 3.8, 4.6 | 76; 3.8, 4.8 |
| 0.7 s, σ = 0.6 | 99; 2.0, 2.3 | 64; 2.0, 2.6 | 64; 2.0, 2.6 | 62; 2.0, 2.6 |
| 2 s, σ = 0.8 | 212; 5.4, 9.1 | 147; 5.9, 9.1 | 184; 5.8, 9.1 | 112; 5.9, 9.2 |
| 0.3 s, and a third never answer | 101; 1.7, 2.5 | 101; 1.7, 2.5 | 101; 1.7, 2.5 | 101; 1.7, 3.3 |
| 0.8 s, and a third never answer | 161; 3.2, 3.7 | 151; 3.5, 4.8 | 162; 3.5, 4.4 | 101; 3.6, 7.7 |
| 1.4 s, σ = 0.6, and a third never answer | 152; 6.5, 13.2 | 143; 7.3, 14.7 | 153; 6.9, 13.2 | 119; 7.4, 20.6 |

**So it costs up to 1.5 s of the p99 under attack.** Without an end it costs 4 to 7 s.

In the simulator, with the reference's load on 200 validators and 50 hosts, it made 45 checks for 49, and the p99 was 6.7 s for 6.6. Those hosts are not full, and it gained no time there. It has not been measured alone on full machines.
