---
summary: "Where the time goes in version 5, with a machine for each of 500 validators, before and after the work on speed."
---

# Version 5 on 500 machines

## The first question

What do the reference, the target's load and a third attacking take on 38ec8e39, and on what do the machines spend their cores? Is the shortage rule why the target's load went from a p99 of 5.1 s to 19.8?
One machine cannot answer, since 500 validators need 150 to 320 cores. Nor could 64, which [were truly short](../bugs/bug-2901-fast-chains-fall-behind-on-full-machines.md).

## The first table

**All three aims are missed, and no shortage began in any run.** Every honest block became final, no invalid one did, and no honest validator was punished. All 500 hosts ended with code 0 in all four drills.

These are one run each, in the order of the columns, on 500 machines of two cores that were 100 ms apart. We could not have 600. The [method and the limit](where-the-time-goes.md#the-table-of-bde2b999) are as before. The build was 38ec8e39 with [a switch](../../experiments/shortage-off/README.md), and each machine printed that. It took 247 core-hours.

Seconds from when the typical block was due, until half, 90% and all of the validators that take the step had taken it.

| step | the limit | reference | its slowest 1%, half | light | light, rule off | a third attacking | its slowest 1%, half |
|---|---|---|---|---|---|---|---|
| uploaded | 0.30 | 0.33, 0.34, 0.34 | 0.47 | 0.18, 0.34, 0.34 | 0.18, 0.33, 0.33 | 0.25, 0.34, 0.34 | 0.26 |
| saved | 0.63 | 0.66, 0.70, 0.70 | 1.11 | 0.58, 0.75, 0.75 | 0.57, 0.75, 0.75 | 0.65, 0.73, 0.73 | 0.67 |
| a check has begun | 0.63 | 0.87, 1.29, 1.52 | 1.25 | 1.81, 2.27, 2.55 | 1.68, 2.08, 2.36 | 1.48, 2.75, 3.57 | 7.44 |
| fetched | | 1.60, 1.84, 2.10 | 1.80 | 2.16, 2.65, 3.08 | 2.01, 2.44, 2.84 | 1.94, 3.03, 3.77 | 7.83 |
| approval sent | 1.57 | 2.06, 2.44, 2.94 | 2.32 | 2.33, 3.00, 3.74 | 2.15, 2.73, 3.40 | 3.10, 3.99, 4.69 | 8.42 |
| the certificate is made | 1.62 | 2.49 | 3.03 | 3.00 | 2.75 | 4.31 | 13.39 |
| **the wait, p50 and p99** | **1.8** | **2.68, 3.18** | | **3.69, 6.23** | **3.41, 6.02** | **4.52, 13.08** | |
| the aim for the p99 | | 3.0 | | 5 | | 10 | |
| the longest | | 3.28 | | 7.64 | 7.08 | 16.66 | |
| seconds played, and blocks | | 43, 480 | | 60, 4,260 | 60, 4,260 | 49, 504 | |
| with a quick proof | | 100% | | 89% | 89% | 75% | |
| checks a block | | 61 | | 66 | 65 | 82 | |
| signatures that say "busy", in all | | 70 | | 101 | 0 | 528 | |
| cores of the mean machine: user, kernel, withheld, on disk | | 0.30, 0.37, 0.13, 0.02 | | 0.65, 0.71, 0.20, 0.03 | 0.66, 0.71, 0.19, 0.03 | 0.50, 0.47, 0.16, 0.01 | |
| its Mbit/s out | | 67 | | 99 | 100 | 131 | |

In light the p99s of the fast, heavy, standard and quiet chains were 6.5, 6.2, 6.6 and 4.4 s. The attack's liars began at 12 s, and its links had no cap.

| the reference's first 90%, in cores of 2 | user | kernel | withheld | on disk | Mbit/s out | what it waits for |
|---|---|---|---|---|---|---|
| a backer, while it takes the upload | 0.39 | 0.56 | 0.11 | 0.01 | 65 | The producer's link |
| a backer, while it saves | 0.41 | 0.85 | 0.18 | 0.05 | 130 | Holders' round trips |
| until a check begins | 0.29 | 0.52 | 0.14 | 0.02 | 112 | The saved certificate, and its turn |
| while fetching | 0.68 | 0.87 | 0.34 | 0.00 | 352 | Its cores, and the link |
| until the approval | 1.23 | 0.45 | 0.17 | 0.00 | 52 | Its cores |

**Why the last were last.** The last tenth to fetch had 0.39 cores withheld against 0.34, and a tenth of the machines made up 36% of them. The slowest 1% of blocks were saved 0.45 s later than others. Under attack their checks waited 6 s to begin.

**The 19.8 s did not show again.** With the rule on, no validator spent a tick in a shortage, so the two runs of light differ only by chance. The slow run was of a build that began shortages more readily, on machines that had 0.26 cores withheld.
A shortage is still our guess for it, and this does not prove that: we did not play that build again.

**In light, packets cost more than all of the validator's own work.** A validator writes to a socket 1,570 times a second, and asks for 530 chunks. The tunnel and its kernel threads take 0.61 cores, the threads that serve sockets 0.16, those that check signatures 0.14, and the event loop 0.13. The disk is flushed 260 times a second.

## The second question

What have the changes to signatures, polls, disputes and the first window gained at full size? Does [the beat](../decisions/network/a-beat-for-small-messages.md) help or hurt among 500, where each connection carries few messages? And does the target's load stay level, and bear a quarter failing at its peak?
The beat was tried among 16, and the disputes only in a model among 200.

## The second table

**The attack's aim is met, and the reference's in the one run without the beat. The target's load misses its aim by a little, and by far when a quarter fail.**
Every honest block became final, no invalid one did, no honest validator was punished, and no shortage began. All 500 hosts ended with code 0 in all seven drills.

These are one run each, in the order of the columns, on 500 other machines. The build was 3a568b8c with [a switch](../../experiments/shortage-off/README.md) for the beat, and each machine printed that. It took 350 core-hours.
The released code has no beat at this size. We did not play the last three columns without it.

| step | the limit | reference | no beat | light | no beat | a third attacking | light, a quarter fail | light, 120 s |
|---|---|---|---|---|---|---|---|---|
| uploaded | 0.30 | 0.32, 0.33, 0.33 | 0.33, 0.34, 0.34 | 0.17, 0.31, 0.31 | 0.18, 0.33, 0.33 | 0.21, 0.26, 0.26 | 0.29, 0.44, 0.44 | 0.17, 0.31, 0.31 |
| saved | 0.63 | 0.67, 0.70, 0.70 | 0.67, 0.71, 0.71 | 0.58, 0.74, 0.74 | 0.58, 0.75, 0.75 | 0.55, 0.61, 0.61 | 0.78, 0.87, 0.87 | 0.55, 0.71, 0.71 |
| a check has begun | 0.63 | 0.86, 1.27, 1.48 | 0.85, 1.25, 1.48 | 1.58, 1.92, 2.21 | 1.59, 1.94, 2.17 | 1.34, 2.48, 3.02 | 3.88, 7.52, 9.46 | 1.58, 1.93, 2.17 |
| fetched | | 1.59, 1.80, 2.01 | 1.57, 1.79, 1.99 | 1.88, 2.26, 2.67 | 1.90, 2.28, 2.62 | 1.78, 2.91, 3.42 | 4.23, 7.79, 9.57 | 1.89, 2.25, 2.62 |
| approval sent | 1.57 | 2.02, 2.34, 2.77 | 2.01, 2.33, 2.73 | 2.03, 2.51, 3.13 | 2.06, 2.52, 3.12 | 2.85, 3.70, 4.36 | 5.38, 8.79, 10.10 | 2.03, 2.49, 3.10 |
| the certificate is made | 1.62 | 2.39 | 2.37 | 2.55 | 2.56 | 3.93 | 8.76 | 2.54 |
| the same, for the slowest 1% | | 2.89 | 2.69 | 5.09 | 4.93 | 5.85 | 9.90 | 5.20 |
| **the wait, p50 and p99** | **1.8** | **2.60, 3.10** | **2.58, 2.88** | **3.06, 5.38** | **3.04, 5.24** | **4.14, 7.45** | **11.53, 18.80** | **3.04, 5.48** |
| the aim for the p99 | | 3.0 | 3.0 | 5 | 5 | 10 | 8 | 5 |
| the longest | | 3.23 | 2.95 | 6.96 | 6.20 | 8.81 | 24.23 | 7.37 |
| the p99 of fast, heavy, standard and quiet chains | | | | 5.7, 5.2, 5.2, 3.7 | 5.5, 4.9, 5.3, 3.7 | | 21, 17, 18, 14 | 5.7, 5.3, 5.7, 4.0 |
| with a quick proof | | 100% | 100% | 98% | 98% | 78% | 31% | 98% |
| checks a block | | 61 | 61 | 65 | 63 | 84 | 105 | 64 |
| cores of the mean machine: user, kernel, withheld | | 0.28, 0.34, 0.18 | 0.29, 0.35, 0.20 | 0.60, 0.68, 0.23 | 0.60, 0.68, 0.23 | 0.45, 0.43, 0.22 | 0.57, 0.65, 0.27 | 0.61, 0.68, 0.23 |
| writes to sockets in all, millions | | 10.7 | 10.8 | 49.7 | 48.5 | 19.0 | 40.2 | 98.3 |
| flushes of a disk, each second | | 36 | 54 | 192 | 247 | 51 | 130 | 195 |

The loads are those of the first table. In the last but one column, 62 validators were killed and 62 paused at 13.5 s of 48, and stayed away.

- **The attack's p99 fell from 13.1 to 7.5 s,** with the same 116 false disputes. We put that down to [three changes](../decisions/approval/contradictions.md), which only their model tells apart.
- **Light's median fell from 3.4 to 3.7 s to 3.05,** and the threads that check signatures from 0.14 to 0.11 cores. These hosts withheld more, 0.23 cores against 0.20.
- **Light stays level for 120 s.** Each 6 s had a median of 2.7 to 3.5 s, after the first. We did not play five minutes.
- **The reference's median gained 0.1 s.** Its two p99s differ by more than the beat can explain, since the first run's slowest blocks were saved 0.3 s later, and the first drill on fresh machines may be slow. So the aim of 3.0 s lies within one run's noise.

## What stands in the way

The reference's median is 1.4 times the limit, and its p99 1.6 to 1.7 times. The others are not within twice.

| | the measurement |
|---|---|
| The reference's checks fill both cores | From the first check to the certificate is 1.5 s of the 2.6. Until the approval, the mean checker's machine has 1.24 cores in user code, 0.43 in the kernel and 0.17 withheld |
| In light, packets fill the machines | The kernel and what is withheld take 0.91 cores, and all user code 0.60. A validator writes 1,600 times a second, to 499 peers, so writes cannot be shared. Only fetching a bundle from fewer holders would help, and [wide parcels](../decisions/availability/wide-parcels.md) lost at that |
| Light's slowest 1% | They took 1.4 to 2.2 s to be saved, and 0.8 to 1.3 s to be included, where the typical block takes 0.6 and 0.2. We did not find out why |
| With a quarter gone, the rest are full | A block takes 105 checks and not 64, on three quarters of the machines, which is 2.2 times the work for each. While they check, their machines use 1.9 of 2 cores. The wait rose to a median of 13.5 s and stayed there. A certificate had 78 approvals, so a quarter of the checks were surplus. By calculation these machines would be too small even without those |
