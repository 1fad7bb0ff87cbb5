---
summary: "Shortened runs of the target's four simulated scenarios, and where a calm block's time goes."
---

# The target's scenarios in the simulator

All have 600 validators and the files' seeds. Each is one run, and all but the outage were cut short, because the machine had two to twenty busy threads for each core. Figures are p99 seconds.

| scenario | played | fast | heavy | standard | quiet | longest |
|---|---|---|---|---|---|---|
| `full-target`, before | 8 s | 2.56 | 4.72 | 6.17 | 2.66 | 6.2 |
| the next leader collects votes | 8 s | 2.49 | 4.85 | 6.09 | 2.62 | 6.1 |
| and [more checkers for long runs](../decisions/approval/late-and-slow-checkers.md), and parcels | 8 s | 2.42 | 4.45 | 5.29 | 2.29 | 5.3 |
| its limits | 60 s | 2.5 | 7 | 5.5 | 2.5 | 12 |
| `full-target-outage`, before late approvals were expected; 112 CPU-minutes, 23 GB | 72 s | 3.11 | 4.37 | 5.18 | 3.09 | 6.3 |
| its limits | 72 s | 4 | 10 | 8 | 4 | |
| `full-target-attack`, before late approvals were expected | 30 s | 7.6 | 10.5 | 7.7 | 7.9 | 10.5 |
| its limits | 90 s | 10 | 20 | 16 | 10 | 40 |
| `full-target-worst`, on 1496c9eb | 36 s | 12.0 | 11.7 | 11.3 | 10.1 | 13.5 |
| with the first form of [the hurry](../decisions/consensus/hurried-views.md) | 36 s | 7.4 | 9.8 | 9.4 | 7.2 | 11.2 |

**The model had expected 57 to 65 s of the worst case.** It had every block disputed. These liars accuse 199 new blocks, of which about two in five are fast ones, and are all disabled 11 s after they begin.
Disabled leaders are passed over, so from then on they only withhold chunks. Liars who keep their standing, or who accuse only heavy or approved blocks, were not played at this size, and may well cost more.

## A calm block

A fast block's mean milliseconds were 264 to be saved, 103 to be proposed, 1,144 until its certificate is proposed, and 545 for the proof.
Of the 1,144, about 570 are the inclusion's finality and the beacon (calculated from the hops). So more than half of the wait is two finalizations, and those are near their floor.

**Votes that end a view now also go to the next leader.** Relay blocks came every 197 ms and not every 253, and a fast block's mean fell by 70 ms. The event loop was busy for 5.9% of the time, up from 5.3%.

**The reference still misses its 2.8 s.** One burst on own machines has a mean of 3.07 s and a p99 of 3.24: 0.66 to be saved, 0.15 to be proposed, 1.70 until the certificate, and 0.56 for the proof.
The prototypes that reached 2.8 s also had the early beacon share, one uploaded copy and a leader that waits for a burst. None of those was in this run.

## The simulator's speed

In a flood of disputes, the links filled the one serial thread. Each port is now worked out by itself, on a pool of threads, while the validators play their round.
Its gain on a quiet machine was not measured. 8 s of `full-target`, with the 8 s around them, take about 700 CPU-seconds and 9 GB. So the whole should take about 80 CPU-minutes. **The aim of 15 minutes is still not shown.**
