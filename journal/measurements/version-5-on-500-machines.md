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
