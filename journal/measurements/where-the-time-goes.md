---
summary: "Every step of a block among 500 machines, by the validators' own clocks, beside the hardware's limit, and what stands in the way."
---

# Where the time goes

[Version 5 has later tables.](version-5-on-500-machines.md)

## The table of bde2b999

**The aims of 3.0, 5 and 12 s are all missed.** Every honest block became final, no invalid one did, and no honest validator was punished. All 500 hosts gave their records and ended with code 0, in all five drills.

These are one run each, in this order, on 500 machines of two cores that were 100 ms apart. We could not have 600. [The method](#method) is as before.
**The build was bde2b999, and not the released one.** We took the wrong programs by mistake, and had no budget to repeat. It lacks [the rule that keeps a validator with room from attesting a shortage](../bugs/bug-2940-a-flood-began-a-shortage.md), which bears on light and on the attack. The other later changes are not on a drill's path.

Seconds from when the typical block was due, until half, 90% and all of the validators that take the step had taken it.

| step | the limit | reference | its slowest 1%, half | light | a third attacking | a quarter down | 0.5% lost |
|---|---|---|---|---|---|---|---|
| uploaded | 0.30 | 0.33, 0.34, 0.34 | 0.36 | 0.44, 0.76, 0.76 | 0.45, 0.60, 0.60 | 0.21, 0.34, 0.34 | 0.89, 1.18, 1.18 |
| saved | 0.63 | 0.68, 0.73, 0.73 | 0.76 | 1.10, 1.42, 1.42 | 0.92, 1.14, 1.14 | 0.64, 0.69, 0.69 | 1.52, 1.90, 1.90 |
| a check has begun | 0.63 | 0.86, 1.29, 1.54 | 1.69 | 2.30, 2.96, 3.33 | 2.45, 3.78, 4.79 | 1.34, 2.25, 2.97 | 1.20, 1.53, 1.88 |
| fetched | | 1.61, 1.83, 2.12 | 2.13 | 2.60, 3.23, 3.77 | 3.05, 4.13, 5.18 | 1.86, 2.48, 3.15 | 1.83, 2.07, 2.41 |
| approval sent | 1.57 | 2.07, 2.46, 3.00 | 2.59 | 2.94, 3.96, 4.80 | 4.11, 5.05, 5.80 | 2.82, 3.48, 4.20 | 2.38, 2.77, 3.29 |
| the certificate is made | 1.62 | 2.53 | 3.27 | 4.01 | 5.20 | 3.63 | 2.83 |
| **the wait, p50 and p99** | **1.8** | **2.74, 3.37** | | **4.46, 19.76** | **6.09, 13.88** | **3.83, 5.03** | **3.07, 3.71** |
| the longest | | 3.69 | | 21.65 | 17.57 | 5.33 | 5.08 |
| p99 from acceptance | | 3.21 | | 6.56 | 9.98 | 4.90 | 3.51 |
| seconds played, and blocks | | 43, 480 | | 42, 2,982 | 49, 504 | 37, 420 | 37, 420 |
| checks a block | | 62 | | 64 | 83 | 85 | 63 |
| cores of the mean machine: user, kernel, withheld | | 0.32, 0.35, 0.20 | | 0.64, 0.65, 0.26 | 0.52, 0.49, 0.26 | 0.35, 0.37, 0.21 | 0.33, 0.37, 0.18 |

**The limit** is the reference's, with seats: 50 ms a hop, links of 500 Mbit/s, two flights for a chunk, and messages that cost no CPU. [Saving and checking](what-the-simulator-flatters.md#the-floors) then take 0.63 and 0.94 s. The median is 1.5 times the limit, and the p99 1.9 times.

The last three columns have no cap on their links, and faults begin at 12 s. The attack and the quarter down upload with BBR, since the drill is root. The run with loss was denied BBR, so it took [stripes](../decisions/network/first-mile.md#confirmed-on-16-machines).
In light the p99s of the fast, heavy, standard and quiet chains were 20.3, 6.0, 6.0 and 4.2 s.

| the reference's first 90%, in cores of 2 | user | kernel | withheld | on disk | idle | Mbit/s out | what it waits for |
|---|---|---|---|---|---|---|---|
| a backer, while it takes the upload | 0.41 | 0.48 | 0.23 | 0.01 | 0.87 | 73 | The producer's link |
| a backer, while it saves | 0.43 | 0.78 | 0.26 | 0.06 | 0.47 | 126 | Holders' round trips |
| until a check begins | 0.29 | 0.54 | 0.24 | 0.04 | 0.89 | 116 | The saved certificate, and its turn |
| while fetching | 0.72 | 0.81 | 0.35 | 0.00 | 0.12 | 333 | Its cores, and the link |
| until the approval | 1.26 | 0.41 | 0.17 | 0.01 | 0.15 | 51 | Its cores |
| from the certificate to the proof | 0.49 | 0.66 | 0.17 | 0.05 | 0.63 | 48 | Two hops |

**Why the last were last.** The last tenth to fetch had 0.42 cores withheld, against 0.35, and a tenth of the machines made up 42% of them. The slowest 1% of blocks were saved as soon as others, and their checks began 0.8 s later.
The longest waits were in the first two bursts, at 3.69 and 3.37 s. The other six ended within 2.96 to 3.33 s.

**The reference is slower than [an earlier run's 3.18 s](../decisions/consensus/the-leaders-load.md#on-500-machines),** on other machines, whose hosts withheld 0.15 cores and not 0.20. [Two runs of one build can differ by more.](../decisions/network/threads-on-small-machines.md#every-run)
In turns on 200 machines, [the only change to its path](../decisions/approval/the-slowest-checkers.md#on-real-machines) gained 0.16 s. Wide parcels were removed without such a run. Neither a second run nor version 3 fitted the budget, of which all this took 353 core-hours.

## What stands in the way

| | the measurement |
|---|---|
| The reference's checks fill both cores | From the first check to the certificate is 1.7 s of the 2.74, and the machines are then over 90% busy. [A check's tunnel costs 149 ms, and its rules 113.](../decisions/approval/the-slowest-checkers.md#what-a-check-costs) The product's own avoidable part is 0.08 s of a burst |
| In light, fast chains wait to be accepted | Their median wait for that grew from 0.1 to 9.7 s, and their blocks were then taken in lumps. Each validator said 5.7 times that it was busy, so **a shortage probably rationed them.** The records do not show the flag. Earlier runs had p99s of 5.1 and 8.8 s. [Among 64 the released code did no better](../bugs/bug-2901-fast-chains-fall-behind-on-full-machines.md) |
| At 71 blocks a second, packets fill the machines | The kernel and what the host withholds take 0.91 cores, and all user code 0.64. [Fewer threads and wakings](../decisions/network/threads-on-small-machines.md) spare 0.02 |
| Under attack, 116 false disputes | Each has most validators fetch and run its block. Checking is 9.0 s of the slowest 1%. Waiting to be accepted is 4 s more, probably in a shortage too |
| With loss, uploads without BBR | They take 0.89 s and not 0.33. Among 16, BBR took 0.27 |

[Votes that wait behind chunks](../decisions/network/threads-on-small-machines.md#votes-behind-chunks-not-built) are not in the way yet. The block's view is settled after 1.93 s, and is needed after 2.53.
[The whole reports](five-hundred-machines-whole-reports.md) have every step.

# Earlier tables

## The question

With a machine for each of 600 validators, 100 ms apart, when does each validator take each step of a block and of a relay view, and
what is its machine doing meanwhile? In particular, why are there 1.3 s between inclusion and the draw, where 0.4 would do? And why do relay blocks come over a
second apart at 71 blocks a second?

One machine cannot answer: 600 validators need 180 to 350 cores, and the simulator has no real TCP, kernel or uneven machines.

## Method

**We could have 500 machines, and not 600.** They had 2 cores each, and all else was as [last time](../decisions/testing/five-hundred-machines-on-version-4.md#method).
The build was dbfcd1be with the steps logged. `full-reference` ran for 43 s and `full-target-light` for 42, once each. Clocks agree within tens of milliseconds.
Validators log each step, and each host reads its kernel's counters ten times a second. `lattice audit` joins them. Three hosts also took a profile of 12 s.

## The first table

Seconds from when a block was due, for the typical block. A cell is when half, 90% and all of the validators that take that step had taken it.

| step | the limit | `full-reference` | its slowest 1%, half | `full-target-light` | its slowest 1%, half |
|---|---|---|---|---|---|
| uploaded to three backers | 0.30 | 0.32, 0.33, 0.33 | 0.32 | 0.22, 0.36, 0.36 | 1.00 |
| a holder has synced its chunk | 0.57 | 0.56, 0.63, 0.86 | 0.54 | 0.35, 0.56, 1.19 | 1.25 |
| saved | 0.63 | 0.66, 0.70, 0.70 | 0.66 | 0.58, 0.71, 0.71 | 1.51 |
| its relay block is built | 0.76 | 0.94 | 0.97 | 1.42 | 4.95 |
| voted for | 0.86 | 1.15, 1.16, 1.30 | 1.19 | 1.66, 1.75, 1.99 | 5.26 |
| notarized | 0.96 | 1.28, 1.29, 1.38 | 1.33 | 1.84, 1.87, 2.08 | 5.47 |
| intents summed, so settled | 1.06 | 1.43, 1.44, 1.54 | 1.52 | 2.04, 2.06, 2.22 | 5.69 |
| the beacon is known | 1.16 | 1.56, 1.57, 1.67 | 1.66 | 2.20, 2.22, 2.55 | 5.83 |
| fetched | | 2.23, 2.42, 2.64 | 2.38 | 2.62, 3.23, 3.65 | 6.49 |
| rebuilt | | 2.46, 2.77, 3.19 | 2.60 | 3.05, 3.88, 4.85 | 7.03 |
| run, and approval sent | 2.10 | 2.63, 2.95, 3.38 | 2.75 | 2.92, 3.72, 4.70 | 7.10 |
| the certificate is made | 2.15 | 3.07 | 3.86 | 3.64 | 8.55 |
| the quick proof is made | 2.25 | 3.19 | 3.99 | 4.20 | 12.08 |
| **the producer's wait, p50 and p99** | **2.3** | **3.26, 4.00** | | **5.06, 11.07** | |

**The limit** is for the reference on this hardware, and for this design without seats. Each hop takes 50 ms, and messages cost no CPU. A link carries 500 Mbit/s, and a cold connection needs two flights for a chunk.
[Saving and checking](what-the-simulator-flatters.md#the-floors) then take 0.63 and 0.94 s. A block waits half of a view of three hops. So the median is 1.4 times the limit, and the p99 1.7 times.
The target's small blocks have a limit of 1.0 s, which is 20 hops, and its large ones about that of the reference. Its p99 is 5 times that.

| cores of 2, the mean machine | user | kernel | withheld by its host | waiting for the disk | idle | Mbit/s out |
|---|---|---|---|---|---|---|
| reference, the whole run | 0.32 | 0.35 | 0.20 | 0.02 | 1.11 | 63 |
| while chunks spread | 0.29 | 0.51 | 0.20 | 0.11 | 0.89 | 53 |
| from the proposal to the beacon | 0.19 | 0.25 | 0.15 | 0.02 | 1.39 | 8 to 55 |
| while fetching | 0.72 | 0.80 | 0.30 | 0.00 | 0.18 | 315 |
| while running | 1.19 | 0.46 | 0.19 | 0.01 | 0.15 | 84 |
| light, the whole run | 0.71 | 0.62 | 0.22 | 0.03 | 0.42 | 97 |
| its leader, while it builds | 0.82 | 0.70 | 0.35 | 0.01 | 0.12 | 92 |

## What it shows

- **The 1.3 s from inclusion to the draw were a mistake of ours.** We had dated the draw by the relay block that holds the beacon, which comes 0.7 s after checkers have it. The step takes 0.62 s, where its eight hops take 0.40.
- **Up to the beacon, machines wait for each other.** Each round through collectors takes 30 to 50 ms more than its hops. The proposal takes 0.16 s for one hop. Its leader has just sent everybody the notarization, and
  [our imitation of a first flight](../../docs/testing.md#on-many-machines) is one large packet, so the second message waits for the first one's acknowledgement.
- **After it they compute.** The reference's whole tail lies between the beacon and the certificate, while both cores are full and the link is not.
- **At the target's load, messages fill the machines.** A validator writes to a socket 1,430 times a second, and the tunnel and its kernel threads take 0.55 cores, or 0.38 ms for each write. Fetching makes 65% of those writes, and holders' votes 16%. The validator takes 0.61 cores, and the drill's own audit 0.17.
- **There the leader sets the pace.** It waited up to 0.45 s for its own rehearsal, and then built for 0.2 s, or up to 0.5. Four views were given up for that, each after over a second. Voters then took only 0.08 s.
  And 30% of the blocks got no quick proof, since validators took themselves for starved.
- **Why the last were last.** In the relay chain's steps, their hosts had withheld 0.35 to 0.69 cores just before, against 0.12 to 0.17 for the others. A tenth of the machines made up 40 to 50% of them. A quorum does not wait for those.
  In checking, the last had no more withheld than others, and full cores: they had drawn more blocks.

`full-third-malicious` was not played in this run, to save machines for the comparisons.

## The whole reports

"Same" is the share of the last 10% that were on the tenth of the machines that were most often among them. `included`, `drawn`, `approved` and `final` are when a validator saw that in a final relay block.

`full-reference`:

    a block, from when due           | typical, s              | slowest 1%, s           | the first 90%               | the last 10%
                          validators | first  half   90%  last | first  half   90%  last | user kern stol disk out  in | user kern stol disk out  in same
    handed in                      3 |  0.06  0.07  0.07  0.07 |  0.05  0.06  0.07  0.07 | 0.10 0.24 0.17 0.01  18  46
    uploaded                       3 |  0.31  0.32  0.33  0.33 |  0.31  0.32  0.33  0.33 | 0.40 0.47 0.20 0.01  75 147
    encoded                        3 |  0.32  0.33  0.34  0.34 |  0.32  0.33  0.34  0.34 | 0.42 0.48 0.20 0.01  76 140
    backed                         3 |  0.45  0.48  0.62  0.62 |  0.45  0.47  0.60  0.60 | 0.70 0.57 0.20 0.03 164  50
    chunk                        500 |  0.37  0.56  0.63  0.86 |  0.35  0.54  0.59  0.88 | 0.29 0.51 0.20 0.11  53  53 | 0.26 0.52 0.47 0.09  45  37  34%
    held by a quorum               3 |  0.64  0.65  0.69  0.69 |  0.64  0.66  0.71  0.71 | 0.39 0.78 0.24 0.06 122  36
    saved                          3 |  0.64  0.66  0.70  0.70 |  0.64  0.66  0.71  0.71 | 0.38 0.76 0.23 0.06 111  34
    at a leader                    3 |  0.70  0.76  1.00  1.00 |  0.71  0.77  1.19  1.19 | 0.28 0.50 0.16 0.05  17  23
    view: building                 1 |  0.92  0.92  0.92  0.92 |  0.96  0.96  0.96  0.96 | 0.46 0.64 0.08 0.03  12  14
    view: built                    1 |  0.94  0.94  0.94  0.94 |  0.97  0.97  0.97  0.97 | 0.45 0.65 0.09 0.03  14  13
    view: entered                500 |  0.91  0.97  0.98  1.08 |  0.95  1.01  1.01  1.12 | 0.13 0.27 0.17 0.03   8   8 | 0.14 0.28 0.34 0.03  12   8  47%
    view: proposal heard         499 |  0.96  1.08  1.09  1.23 |  1.00  1.12  1.13  1.25 | 0.14 0.24 0.16 0.02   8   8 | 0.15 0.26 0.37 0.02  11   9  42%
    view: block held             499 |  1.04  1.13  1.14  1.26 |  1.09  1.16  1.18  1.28 | 0.18 0.24 0.16 0.02  12  12 | 0.19 0.27 0.38 0.02  12  13  42%
    view: applied                499 |  1.06  1.15  1.16  1.31 |  1.12  1.19  1.20  1.42 | 0.19 0.23 0.13 0.02  13  12 | 0.20 0.31 0.62 0.02  13  13  46%
    view: block synced           500 |  0.94  1.15  1.16  1.31 |  0.97  1.19  1.21  1.43 | 0.19 0.23 0.12 0.02  13  12 | 0.20 0.32 0.69 0.02  13  12  48%
    view: voted                  499 |  0.94  1.15  1.16  1.30 |  0.97  1.19  1.21  1.43 | 0.19 0.23 0.12 0.02  13  12 | 0.20 0.32 0.68 0.02  13  12  46%
    view: notarized              500 |  1.22  1.28  1.29  1.38 |  1.26  1.33  1.34  1.44 | 0.19 0.23 0.15 0.01  11  10 | 0.16 0.26 0.41 0.02  13  12  45%
    view: intent sent            500 |  1.23  1.28  1.29  1.34 |  1.26  1.33  1.34  1.47 | 0.19 0.23 0.13 0.01  11  10 | 0.16 0.29 0.57 0.02  14  12  45%
    view: intents summed         500 |  1.37  1.43  1.44  1.54 |  1.45  1.52  1.53  1.63 | 0.15 0.28 0.17 0.01  55  52 | 0.15 0.29 0.35 0.01  55  61  43%
    view: settled                500 |  1.37  1.43  1.44  1.54 |  1.45  1.52  1.53  1.63 | 0.15 0.28 0.17 0.01  55  52 | 0.15 0.29 0.35 0.01  55  61  41%
    view: share sent             500 |  1.37  1.43  1.44  1.63 |  1.45  1.52  1.53  1.65 | 0.15 0.28 0.16 0.01  55  52 | 0.15 0.29 0.41 0.01  55  60  43%
    view: shares gathered          4 |  1.49  1.49  1.51  1.51 |  1.57  1.58  1.59  1.59 | 0.25 0.46 0.21 0.00  68  68
    view: beacon sent              4 |  1.50  1.50  1.52  1.52 |  1.59  1.60  1.62  1.62 | 0.29 0.47 0.21 0.01  67  65
    view: beacon known           500 |  1.50  1.56  1.57  1.67 |  1.59  1.66  1.68  1.80 | 0.35 0.32 0.17 0.01  43  38 | 0.28 0.34 0.41 0.01  36  58  49%
    ticket shown                 212 |  1.50  1.57  3.22  3.63 |  1.62  1.80  3.59  4.22 | 0.49 0.42 0.20 0.01  93  91 | 0.30 0.32 0.18 0.05   8   8  13%
    check begun                   56 |  1.51  1.57  1.82  2.05 |  1.63  1.75  2.27  3.55 | 0.37 0.41 0.19 0.01 100  93 | 0.42 0.64 0.40 0.01 251 251  28%
    view: finalization known     500 |  1.51  1.57  1.58  1.82 |  1.63  1.70  1.71  2.09 | 0.37 0.32 0.16 0.01  42  36 | 0.27 0.33 0.43 0.01  36  50  42%
    view: finalized              500 |  1.51  1.57  1.58  1.82 |  1.63  1.70  1.71  2.09 | 0.37 0.32 0.16 0.01  42  36 | 0.27 0.34 0.45 0.01  37  49  43%
    included                     500 |  1.52  1.57  1.58  1.87 |  1.69  1.75  1.76  2.22 | 0.36 0.32 0.15 0.01  41  35 | 0.26 0.35 0.54 0.02  38  47  45%
    calling                        3 |  1.75  1.78  1.88  1.88 |  1.92  1.98  3.42  3.42 | 0.53 0.64 0.24 0.00 223 262
    fetched                       56 |  1.96  2.23  2.42  2.64 |  2.03  2.38  2.53  3.18 | 0.72 0.80 0.30 0.00 315 323 | 0.80 0.64 0.45 0.00 130 222  39%
    rebuilt                       56 |  1.99  2.46  2.77  3.19 |  2.07  2.60  3.04  3.89 | 1.00 0.63 0.24 0.00 196 191 | 1.20 0.46 0.26 0.00  26  31  36%
    checked                       59 |  0.45  2.62  2.94  3.37 |  0.45  2.74  3.24  4.12 | 1.16 0.46 0.19 0.01  87  71 | 1.07 0.44 0.28 0.02  12  12  38%
    approval sent                 57 |  1.74  2.63  2.95  3.38 |  2.03  2.75  3.25  4.12 | 1.18 0.46 0.19 0.01  82  72 | 1.04 0.44 0.28 0.02  12  12  39%
    run                           56 |  2.24  2.64  2.95  3.36 |  2.32  2.75  3.24  4.12 | 1.19 0.46 0.19 0.01  84  74 | 1.08 0.44 0.28 0.01  12  11  39%
    drawn                        500 |  2.94  3.02  3.03  3.19 |  3.25  3.32  3.34  3.46 | 0.75 0.38 0.14 0.04  18  14 | 0.77 0.45 0.35 0.03  18  40  42%
    quick votes asked for          2 |  3.05  3.05  3.07  3.07 |  3.86  3.86  3.87  3.87 | 0.61 0.41 0.14 0.05  32  14
    collected                      7 |  3.05  3.07  3.52  3.52 |  3.85  3.86  3.99  3.99 | 0.61 0.46 0.17 0.04  19  17
    asked for a quick vote       500 |  3.05  3.11  3.12  3.35 |  3.81  3.87  3.88  3.97 | 0.53 0.37 0.16 0.06  13  11 | 0.53 0.45 0.30 0.05  18  35  50%
    proven                         2 |  3.19  3.19  3.22  3.22 |  3.99  3.99  4.01  4.01 | 0.46 0.60 0.15 0.05  49  12
    approved                     500 |  3.81  3.86  3.87  4.02 |  4.59  4.65  4.66  4.72 | 0.17 0.21 0.14 0.02   4   3 | 0.19 0.26 0.45 0.02   4   8  45%
    final                        500 |  3.81  3.86  3.87  4.02 |  4.59  4.65  4.66  4.72 | 0.17 0.21 0.14 0.02   4   3 | 0.19 0.26 0.45 0.02   4   8  45%
    a view, from building            | typical, s              | slowest 1%, s           | the first 90%               | the last 10%
                          validators | first  half   90%  last | first  half   90%  last | user kern stol disk out  in | user kern stol disk out  in same
    building                       1 |  0.00  0.00  0.00  0.00 |  0.00  0.00  0.00  0.00 | 0.42 0.61 0.22 0.02  37  31
    built                          1 |  0.01  0.01  0.01  0.01 |  0.00  0.00  0.00  0.00 | 0.42 0.62 0.22 0.02  37  29
    entered                      500 | -0.01  0.06  0.07  0.15 | -0.01  0.06  0.07  0.34 | 0.30 0.30 0.17 0.03  28  27 | 0.29 0.33 0.36 0.02  31  39  38%
    proposal heard               499 |  0.06  0.16  0.18  0.28 |  0.07  0.18  0.20  0.52 | 0.30 0.30 0.16 0.02  32  29 | 0.28 0.33 0.39 0.02  36  39  33%
    block held                   499 |  0.10  0.21  0.23  0.35 |  0.15  0.37  0.69  0.94 | 0.28 0.31 0.17 0.02  41  38 | 0.27 0.34 0.31 0.02  37  47  28%
    applied                      499 |  0.11  0.21  0.23  0.37 |  0.15  0.37  0.69  0.97 | 0.28 0.31 0.17 0.02  41  38 | 0.28 0.34 0.36 0.02  37  46  28%
    block synced                 500 |  0.01  0.21  0.24  0.42 |  0.01  0.39  0.71  1.06 | 0.28 0.31 0.15 0.02  41  38 | 0.28 0.36 0.47 0.03  37  44  33%
    voted                        500 |  0.01  0.21  0.24  0.41 |  0.01  0.39  0.71  1.07 | 0.28 0.31 0.15 0.02  41  38 | 0.28 0.36 0.47 0.03  36  44  33%
    notarized                    500 |  0.29  0.35  0.36  0.46 |  0.80  0.89  0.96  1.22 | 0.30 0.30 0.17 0.03  28  26 | 0.29 0.34 0.37 0.02  30  39  38%
    intent sent                  500 |  0.30  0.35  0.37  0.46 |  0.82  0.90  0.97  1.27 | 0.30 0.29 0.15 0.03  27  26 | 0.29 0.36 0.51 0.03  31  37  40%
    intents summed               500 |  0.43  0.50  0.51  0.58 |  1.10  1.17  1.22  1.35 | 0.28 0.30 0.17 0.02  37  34 | 0.27 0.33 0.34 0.02  40  51  38%
    settled                      500 |  0.43  0.50  0.51  0.59 |  1.10  1.17  1.22  1.40 | 0.28 0.30 0.17 0.02  37  34 | 0.27 0.33 0.36 0.02  41  51  38%
    share sent                   500 |  0.44  0.56  0.59  0.85 |                         | 0.44 0.46 0.19 0.01 136 129 | 0.40 0.48 0.42 0.01 135 165  34%
    finalization known           500 |  0.59  0.65  0.66  0.77 |  1.29  1.36  1.39  1.57 | 0.28 0.29 0.16 0.02  24  22 | 0.27 0.31 0.38 0.02  24  33  39%
    finalized                    500 |  0.59  0.65  0.66  0.78 |  1.29  1.36  1.39  1.58 | 0.28 0.29 0.16 0.02  24  22 | 0.27 0.32 0.38 0.02  25  33  39%
    shares gathered                4 |  0.64  0.66  0.79  0.79 |                         | 0.48 0.62 0.26 0.00 148 145
    beacon sent                    4 |  0.66  0.69  0.84  0.84 |                         | 0.51 0.61 0.26 0.00 136 128
    beacon known                 500 |  0.66  0.76  0.78  0.99 |                         | 0.62 0.45 0.20 0.01  94  84 | 0.51 0.49 0.42 0.01  78 133  40%
    the mean machine, in cores and Mbit/s: user kern stol disk out  in = 0.32 0.35 0.20 0.02  63  62
    tunnel: daemon                    user 0.040, kernel 0.097, queued 0.044, 1312 wakings/s
    lattice-rogue: tokio-rt-worker    user 0.049, kernel 0.036, queued 0.220, 1216 wakings/s
    kworker: kworker                  user 0.000, kernel 0.078, queued 0.201, 2506 wakings/s
    tunnel: link                      user 0.003, kernel 0.055, queued 1.108, 3352 wakings/s
    drill: tokio-rt-worker            user 0.039, kernel 0.009, queued 0.032, 123 wakings/s
    lattice-rogue: lattice-rogue      user 0.021, kernel 0.005, queued 0.055, 306 wakings/s
    lattice-rogue: check              user 0.020, kernel 0.004, queued 0.055, 99 wakings/s
    lattice-rogue: prompt             user 0.020, kernel 0.002, queued 0.027, 74 wakings/s
    lattice-worker: lattice-worker    user 0.020, kernel 0.002, queued 0.015, 54 wakings/s
    kdamond.0: kdamond.0              user 0.000, kernel 0.008, queued 0.004, 8 wakings/s
    lattice-rogue: api                user 0.004, kernel 0.002, queued 0.013, 71 wakings/s
    ksoftirqd: ksoftirqd              user 0.000, kernel 0.004, queued 0.012, 235 wakings/s
    drill: lattice                    user 0.001, kernel 0.003, queued 0.005, 14 wakings/s
    lattice-rogue: log                user 0.000, kernel 0.002, queued 0.015, 99 wakings/s
    jbd2: jbd2                        user 0.000, kernel 0.002, queued 0.003, 62 wakings/s
    each second: 111.1 disk busy ms, 58.4 disk flushes, 12621.9 segments sent, 2.6 segments sent again

`full-target-light`:

    a block, from when due           | typical, s              | slowest 1%, s           | the first 90%               | the last 10%
                          validators | first  half   90%  last | first  half   90%  last | user kern stol disk out  in | user kern stol disk out  in same
    handed in                      3 |  0.06  0.07  0.10  0.11 |  0.18  0.25  2.25  2.25 | 0.75 0.69 0.25 0.02  96  88
    refused                        1 |  0.09  0.10  0.13  0.13 |  0.20  1.16  1.73  1.73 | 0.78 0.73 0.34 0.01 104  83
    uploaded                       3 |  0.14  0.22  0.36  0.36 |  0.56  1.00  1.44  1.44 | 0.72 0.72 0.26 0.02 104 104
    encoded                        3 |  0.17  0.26  0.41  0.41 |  0.63  1.07  1.50  1.50 | 0.73 0.71 0.26 0.02 105  94
    backed                         3 |  0.23  0.35  0.58  0.58 |  0.78  1.22  1.67  1.67 | 0.75 0.72 0.27 0.02 109  78
    chunk                        500 |  0.20  0.35  0.56  1.19 |  1.00  1.25  1.40  1.93 | 0.73 0.63 0.20 0.03  88  83 | 0.71 0.67 0.34 0.02  87  95  30%
    held by a quorum               3 |  0.53  0.57  0.68  0.68 |  1.22  1.47  1.80  1.80 | 0.71 0.76 0.30 0.02 106  74
    saved                          3 |  0.55  0.58  0.71  0.71 |  1.42  1.51  1.84  1.84 | 0.72 0.75 0.29 0.02  99  73
    at a leader                    3 |  0.63  0.77  1.54  1.54 |  1.51  3.50  4.99  4.99 | 0.78 0.71 0.27 0.01  72  86
    view: entered                500 |  1.03  1.11  1.13  1.33 |  4.59  4.67  4.69  4.81 | 0.67 0.56 0.18 0.04  65  58 | 0.67 0.65 0.32 0.03  76 111  32%
    view: building                 1 |  1.18  1.18  1.18  1.18 |  4.69  4.69  4.69  4.69 | 0.78 0.79 0.36 0.00  73  64
    view: built                    1 |  1.42  1.42  1.42  1.42 |  4.95  4.95  4.95  4.95 | 0.82 0.70 0.35 0.01  92  62
    view: proposal heard         499 |  1.48  1.54  1.59  1.80 |  5.05  5.11  5.19  5.34 | 0.68 0.57 0.18 0.04  73  69 | 0.66 0.60 0.30 0.03  82  83  28%
    view: block held             499 |  1.52  1.58  1.61  1.86 |  5.10  5.16  5.21  5.38 | 0.71 0.57 0.18 0.03  71  68 | 0.67 0.62 0.33 0.03  82  89  28%
    view: applied                499 |  1.57  1.65  1.75  2.29 |  5.16  5.26  5.36  5.84 | 0.77 0.57 0.17 0.03  76  72 | 0.77 0.64 0.41 0.01  86  78  49%
    view: block synced           500 |  1.44  1.66  1.75  2.04 |  4.98  5.26  5.37  5.61 | 0.77 0.57 0.17 0.03  76  73 | 0.76 0.64 0.43 0.02  82  77  50%
    view: voted                  490 |  1.44  1.66  1.75  1.99 |  4.98  5.26  5.36  5.53 | 0.77 0.57 0.17 0.03  77  73 | 0.78 0.64 0.39 0.02  83  80  41%
    view: notarized              500 |  1.76  1.84  1.87  2.08 |  5.38  5.47  5.49  5.67 | 0.64 0.55 0.19 0.04  68  64 | 0.63 0.63 0.34 0.03  81 106  34%
    view: intent sent            499 |  1.78  1.85  1.88  2.04 |  5.40  5.48  5.50  5.69 | 0.64 0.55 0.18 0.04  69  64 | 0.64 0.65 0.41 0.02  83 102  37%
    view: intents summed         500 |  1.96  2.04  2.06  2.24 |  5.61  5.69  5.70  5.83 | 0.62 0.55 0.18 0.04  65  61 | 0.61 0.61 0.32 0.03  73 100  37%
    view: settled                500 |  1.97  2.04  2.06  2.22 |  5.61  5.69  5.70  5.84 | 0.62 0.55 0.18 0.04  65  60 | 0.61 0.61 0.33 0.03  75 100  37%
    view: share sent             500 |  1.97  2.04  2.06  2.41 |  5.62  5.69  5.71  6.02 | 0.62 0.55 0.18 0.04  64  60 | 0.62 0.62 0.37 0.03  78  97  37%
    view: shares gathered          4 |  2.11  2.12  2.16  2.16 |  5.75  5.76  5.78  5.78 | 0.62 0.66 0.21 0.03  56  58
    view: beacon sent              4 |  2.13  2.14  2.21  2.21 |  5.77  5.78  5.83  5.83 | 0.63 0.67 0.21 0.03  50  48
    included                     500 |  2.08  2.15  2.16  2.51 |  6.10  6.16  6.17  6.37 | 0.71 0.58 0.16 0.04  49  44 | 0.67 0.68 0.42 0.02  74  78  39%
    view: beacon known           500 |  2.13  2.20  2.22  2.55 |  5.77  5.83  5.84  6.12 | 0.68 0.55 0.17 0.04  46  43 | 0.66 0.64 0.34 0.03  59  68  38%
    ticket shown                 189 |  2.15  2.21  4.01  4.99 |  5.78  5.92  8.40  9.85 | 0.71 0.58 0.19 0.04  61  59 | 0.68 0.60 0.19 0.04  68  68  14%
    view: finalization known     500 |  2.15  2.22  2.24  2.43 |  5.80  5.87  5.89  5.97 | 0.70 0.58 0.17 0.04  50  46 | 0.67 0.65 0.37 0.03  64  75  36%
    view: finalized              500 |  2.15  2.22  2.24  2.49 |  5.80  5.87  5.89  6.07 | 0.71 0.58 0.17 0.04  50  46 | 0.67 0.66 0.38 0.03  67  74  37%
    check begun                   61 |  2.16  2.29  2.87  3.25 |  5.80  5.93  6.87  7.62 | 0.71 0.58 0.19 0.04  67  62 | 0.74 0.68 0.30 0.02 110 115  22%
    fetched                       60 |  2.40  2.62  3.23  3.65 |  6.12  6.49  7.29  8.19 | 0.80 0.72 0.26 0.01 156 160 | 0.76 0.68 0.30 0.02  80 127  24%
    calling                        3 |  2.61  2.67  2.88  2.88 |  6.05  6.11  7.21  7.21 | 0.77 0.75 0.30 0.01 161 158
    checked                       62 |  0.23  2.90  3.70  4.69 |  0.78  7.07  8.49  9.88 | 0.88 0.65 0.21 0.02  91  83 | 0.90 0.66 0.29 0.01  60  55  33%
    approval sent                 60 |  2.33  2.92  3.72  4.70 |  5.92  7.10  8.53  9.88 | 0.89 0.65 0.21 0.02  90  82 | 0.89 0.66 0.29 0.01  61  55  34%
    run                           59 |  2.46  2.92  3.70  4.68 |  6.28  7.10  8.53  9.86 | 0.89 0.65 0.21 0.02  91  84 | 0.90 0.66 0.29 0.01  60  54  34%
    rebuilt                       58 |  2.58  3.05  3.88  4.85 |  6.17  7.03  8.43  9.85 | 0.88 0.66 0.22 0.01  98  96 | 0.90 0.66 0.28 0.01  58  58  32%
    collected                      5 |  3.62  3.64  3.81  3.81 |  8.52  8.55  8.88  8.89 | 0.77 0.67 0.24 0.02  68  57
    asked for a quick vote       500 |  3.59  3.66  3.68  4.13 |  8.98  9.06  9.09  9.56 | 0.69 0.58 0.17 0.04  51  47 | 0.70 0.64 0.32 0.03  64  78  36%
    quick votes asked for          2 |  3.75  3.75  3.77  3.77 |  9.06  9.06  9.12  9.12 | 0.77 0.68 0.23 0.02  96  62
    drawn                        500 |  3.90  3.96  3.97  4.37 |  8.00  8.07  8.11  8.37 | 0.78 0.59 0.16 0.03  49  43 | 0.74 0.68 0.40 0.02  72  77  38%
    proven                         2 |  4.20  4.20  4.23  4.23 | 12.08 12.08 12.10 12.10 | 0.73 0.75 0.28 0.02  96  65
    approved                     500 |  5.50  5.57  5.59  5.83 | 11.39 11.45 11.47 11.83 | 0.66 0.56 0.15 0.05  46  42 | 0.63 0.67 0.44 0.03  74  72  39%
    final                        500 |  5.80  5.86  5.87  6.24 | 12.58 12.64 12.66 13.09 | 0.67 0.56 0.15 0.04  49  44 | 0.62 0.66 0.45 0.03  77  76  39%
    a view, from building            | typical, s              | slowest 1%, s           | the first 90%               | the last 10%
                          validators | first  half   90%  last | first  half   90%  last | user kern stol disk out  in | user kern stol disk out  in same
    entered                      500 | -0.09 -0.01  0.01  0.14 | -0.03  0.05  0.06  0.14 | 0.69 0.59 0.20 0.04  80  73 | 0.65 0.66 0.34 0.02  89 127  32%
    building                       1 |  0.00  0.00  0.00  0.00 |  0.00  0.00  0.00  0.00 | 0.76 0.77 0.35 0.01  79  72
    built                          1 |  0.20  0.20  0.20  0.20 |  0.26  0.26  0.26  0.26 | 0.79 0.74 0.33 0.01  95  75
    proposal heard               499 |  0.25  0.31  0.35  0.57 |  0.34  0.38  0.39  0.49 | 0.71 0.60 0.20 0.03  90  85 | 0.68 0.64 0.33 0.03  92 107  28%
    block held                   499 |  0.28  0.34  0.38  0.60 |  0.39  0.43  0.45  0.52 | 0.73 0.61 0.20 0.03  88  84 | 0.68 0.66 0.35 0.02  93 112  29%
    applied                      499 |  0.32  0.42  0.50  0.89 |  0.48  0.61  0.87  1.52 | 0.77 0.61 0.19 0.03  91  86 | 0.75 0.68 0.42 0.01  99  98  47%
    block synced                 500 |  0.21  0.42  0.51  0.78 |  0.27  0.62  0.88  1.47 | 0.77 0.61 0.19 0.03  91  86 | 0.74 0.68 0.43 0.01  97  96  47%
    voted                        495 |  0.21  0.42  0.50  0.72 |  0.27  0.62  0.84  1.19 | 0.77 0.61 0.19 0.03  91  86 | 0.75 0.68 0.41 0.02  98  98  41%
    notarized                    500 |  0.53  0.61  0.62  0.78 |  0.94  1.04  1.09  1.40 | 0.71 0.60 0.20 0.03  84  77 | 0.67 0.68 0.36 0.02  96 129  32%
    intent sent                  499 |  0.55  0.61  0.64  0.79 |  0.97  1.05  1.11  1.25 | 0.71 0.60 0.20 0.03  84  79 | 0.68 0.69 0.41 0.02  96 124  35%
    intents summed               500 |  0.72  0.81  0.83  0.95 |  1.21  1.29  1.30  1.50 | 0.71 0.60 0.20 0.04  81  75 | 0.68 0.67 0.35 0.02  89 127  33%
    settled                      500 |  0.72  0.81  0.83  0.97 |  1.23  1.29  1.30  1.52 | 0.71 0.60 0.20 0.04  81  75 | 0.68 0.67 0.35 0.02  91 126  34%
    share sent                   500 |  0.74  0.81  0.84  1.11 |  1.23  1.29  1.30  1.58 | 0.71 0.60 0.20 0.04  81  76 | 0.69 0.68 0.38 0.02  93 124  35%
    shares gathered                4 |  0.88  0.89  0.94  0.94 |  1.35  1.35  1.36  1.36 | 0.69 0.70 0.24 0.03  69  73
    beacon sent                    4 |  0.92  0.94  1.01  1.01 |  1.37  1.38  1.39  1.39 | 0.70 0.71 0.25 0.02  62  61
    beacon known                 500 |  0.92  1.00  1.02  1.32 |  1.37  1.45  1.46  1.62 | 0.76 0.58 0.18 0.04  57  53 | 0.72 0.68 0.36 0.02  69  85  38%
    finalization known           500 |  0.93  1.00  1.02  1.17 |  1.41  1.49  1.50  1.59 | 0.75 0.60 0.18 0.04  60  55 | 0.71 0.68 0.36 0.02  72  91  35%
    finalized                    500 |  0.93  1.01  1.03  1.24 |  1.41  1.49  1.50  1.59 | 0.75 0.60 0.18 0.04  60  55 | 0.71 0.68 0.37 0.02  73  91  35%
    the mean machine, in cores and Mbit/s: user kern stol disk out  in = 0.71 0.62 0.22 0.03  97  95
    tunnel: daemon                    user 0.070, kernel 0.178, queued 0.094, 2710 wakings/s
    drill: tokio-rt-worker            user 0.148, kernel 0.021, queued 0.273, 666 wakings/s
    tunnel: link                      user 0.002, kernel 0.148, queued 2.322, 6607 wakings/s
    kworker: kworker                  user 0.000, kernel 0.138, queued 0.435, 5527 wakings/s
    lattice-rogue: tokio-rt-worker    user 0.066, kernel 0.069, queued 0.663, 3012 wakings/s
    lattice-rogue: lattice-rogue      user 0.097, kernel 0.017, queued 0.280, 1059 wakings/s
    lattice-rogue: prompt             user 0.091, kernel 0.009, queued 0.264, 433 wakings/s
    lattice-rogue: check              user 0.031, kernel 0.007, queued 0.267, 223 wakings/s
    lattice-rogue: api                user 0.008, kernel 0.003, queued 0.058, 139 wakings/s
    kdamond.0: kdamond.0              user 0.000, kernel 0.010, queued 0.011, 19 wakings/s
    ksoftirqd: ksoftirqd              user 0.000, kernel 0.009, queued 0.025, 666 wakings/s
    jbd2: jbd2                        user 0.000, kernel 0.008, queued 0.016, 263 wakings/s
    lattice-rogue: log                user 0.001, kernel 0.006, queued 0.054, 352 wakings/s
    lattice-worker: lattice-worker    user 0.003, kernel 0.000, queued 0.006, 11 wakings/s
    drill: lattice                    user 0.001, kernel 0.002, queued 0.013, 19 wakings/s
    each second: 187.3 disk busy ms, 233.3 disk flushes, 22540.4 segments sent, 7.7 segments sent again

## The second question

After the first fixes, where does the time go? And do seats gain 0.25 s on the reference, at no cost at 71 blocks a second? Collectors' and leaders' loads grow with the network, so fewer machines cannot tell.

[The answer](../decisions/consensus/the-leaders-load.md#on-500-machines) is that seats gain 0.56 s of the p99, and that the tail is still in checking.

## The third question

What do the reference, the target's load, a third attacking, a quarter down and lost packets take on the final code, with a machine for each validator?

## The last table

It was the last of its stage.

**All three aims are missed, and this build was slower than [the one before](../decisions/consensus/the-leaders-load.md#on-500-machines).** It was 1a0086a0 with small blocks sent beside the leader's vote, on 500 fresh machines, one run each.
It was the first in which checkers took wide parcels. Later commits were not played, nor were a quarter down and lost packets, for want of budget. All the runs took 637 core-hours.

Seconds from when the typical block was due, for half, 90% and all of the validators that take the step.

| step | the limit | reference, the build before | reference | its slowest 1%, half | light | a third attacking |
|---|---|---|---|---|---|---|
| uploaded | 0.30 | 0.33, 0.34, 0.34 | 0.33, 0.34, 0.34 | 0.37 | 0.34, 0.45, 0.45 | 0.59, 0.80, 0.80 |
| saved | 0.63 | 0.65, 0.70, 0.70 | 0.69, 0.74, 0.74 | 0.82 | 0.80, 0.99, 0.99 | 1.23, 1.42, 1.42 |
| a check has begun | 0.63 | 0.88, 1.16, 1.58 | 0.93, 1.24, 1.95 | 1.27 | 2.23, 2.74, 3.08 | 3.37, 4.18, 5.75 |
| fetched | | 1.54, 1.73, 2.13 | 1.74, 2.11, 2.78 | 2.05 | 2.66, 3.18, 3.61 | 3.74, 4.87, 6.26 |
| approval sent | 1.57 | 1.92, 2.21, 2.65 | 2.03, 2.44, 3.02 | 2.33 | 2.80, 3.52, 4.34 | 5.07, 6.12, 6.86 |
| the certificate is made | 1.62 | 2.32 | 2.66 | 3.54 | 3.56 | 6.43 |
| **the wait, p50 and p99** | **1.8** | **2.52, 3.18** | **2.85, 3.72** | | **4.18, 8.77** | **8.54, 17.40** |
| the mean machine: user, kernel, withheld | | 0.27, 0.32, 0.15 | 0.30, 0.35, 0.19 | | 0.65, 0.64, 0.22 | 0.51, 0.46, 0.21 |
| writes to sockets a second | | 497 | 525 | | 1,265 | |

The limit is counted as before, but with seats, which hide the draw behind saving. So the reference's median is 1.6 times the limit, and its p99 2.1 times.
In light the p99s of the fast, heavy, standard and quiet chains were 9.1, 8.5, 7.9 and 5.0 s. No run finalized an invalid block or punished an honest validator.

- **Why it was slower is not isolated.** These machines ran the toy 3% slower, and their hosts withheld more. But checks began about as early as before, and the loss is in fetching. Wide parcels halved the requests and saved no writes.
  In light, writes fell from 1,667, but saving took 0.80 s and not 0.52, and each validator gave up a depot every 2 s. We suspect the wide parcels. Only both builds on one set of machines can show it.
- **Under attack,** the p99 was 14.1 s from acceptance. Blocks waited 2.3 s on average to be accepted, and up to 8.3. Each honest validator said about nine times that it was busy, so the shortage rule has probably begun to ration.
  Our time limit stopped host 14 before it wrote its record. So the audit failed for its missing blocks, and the waits are those of the other 385 that fell due from 12 s on.
- **Putting off the audit lengthens a drill.** Some hosts wait their whole 20 s for the last blocks although all have ended, and we do not know why. So our time limit also stopped 43 hosts of the reference and 322 more of the attack, after their records.

## What stood in the way then

| | the measurement |
|---|---|
| The reference's checks fill both cores | From the first check to the certificate is 1.7 s of the 2.85, and 2.3 of the slowest 1%. Machines are then 85 to 90% busy, and send 100 to 225 of their 500 Mbit/s |
| At 71 blocks a second, packets and their tunnel | The kernel and what the host withholds take 0.86 cores, and all user code 0.65. Holders' votes and quick votes are now 475 of a validator's messages each second |
| Votes wait behind chunks | A view that meets a burst's fetches is notarized 0.8 s after it began, and others after 0.24. The mesh orders lanes within one connection, and not between them |

## The fourth question

Do called spares shorten the reference's tail, and does a validator that keeps up under a flood of disputes begin no shortage? The simulator misled us about wide parcels, so both are played in turns on 200 machines, the fewest that play a large network's rules.
Then, on 500: what does the released code take on the reference, the target's load, a quarter down, a third attacking and lost packets?
