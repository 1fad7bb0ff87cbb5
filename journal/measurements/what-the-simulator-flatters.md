# What the simulator flatters, and the floors of saving and fetching

**The question.** The brief's load took 4.5 s at the median on 500 real machines of two cores, and 2.9 s in the simulator. Where is the difference, and how far are saving and fetching from their floors?

## The difference is mostly CPU for messages

By default a simulated validator has as many cores as it likes, and its sockets cost nothing. But a collector reads 334 votes and sends 499 copies, three times before a block is drawn.
We tried three settings of the simulator's existing hosts, on the code before this round's speed work. Each is one burst among 500.

| ms | saved | included | drawn | approved | proven | the wait | checks |
|---|---|---|---|---|---|---|---|
| Real machines, medians | 750 | 200 | 1230 | 1520 | 750 | 4540 | 59.0 |
| The default, among 600 | 651 | 82 | 710 | 951 | 538 | 2933 | 56.5 |
| **1.5 cores, all work 1.5 times as slow, 70 µs a message** | 715 | 256 | 1100 | 1568 | 714 | 4355 | 59.7 |
| the same, seed 10 | 713 | 173 | 1215 | 1496 | 730 | 4330 | 56.9 |
| the same, seed 11 | 702 | 105 | 1190 | 1460 | 711 | 4170 | 60.0 |
| 100 µs, and one queue for each link | 764 | 171 | 1432 | 1733 | 998 | 5099 | 73.6 |
| 1.8 cores, 1.3 times as slow, 150 µs | 766 | 318 | 1886 | 1017 | 1174 | 5162 | 57.7 |

The bold row is now `--rented`. **It is fitted to this one drill.** Its p99 of 4.5 to 5.0 s is still below the real 5.3. We could not check it on the target's load, whose run among 500 we had to stop for want of CPU.

With settled states, quick proofs and [verifying ahead](../decisions/consensus/verifying-ahead.md), the same three seeds have means of 3534, 3229 and 3449 ms, and p99s of 4452, 3607 and 3864.

## The floors

These are calculated for 500 validators, 500 Mbit/s, 100 ms and cold connections. One bundle needs 84 ms of a link, but neither stage moves just one.

| saving | ms |
|---|---|
| Three copies leave the producer, and a hop | 302 |
| Encoding | 19 |
| A backer sends two fifths of 15 MiB, and a hop | 151 |
| A chunk of 31 kB needs a second flight | 100 |
| A sync, the vote's hop, and the sum | 56 |
| **The floor of this design** | **628** |

| fetching and checking, in a burst | ms |
|---|---|
| Each validator fetches 7.1 bundles, with a twentieth to spare | 625 |
| A round trip, and a second flight | 200 |
| Rebuilding and running the last one | 115 |
| The approval's hop, and the hop to a leader | 100 |
| **The floor of this design** | **1040** |

So real saving is 0.12 s above its floor, and approval 0.48 s. On two cores those 7.1 checks also need 0.8 s of CPU, or 1.2 s at the fitted speed, while the chunks come. **We closed neither gap.**
What is left needs fewer bytes or an earlier start: seats, one uploaded copy, or `tcp_slow_start_after_idle=0`, which saves 0.1 s in each stage.

## Is version 4 slower or hungrier than version 3?

A small `mixed`, with 10 validators and 23 gateways on four crowded cores, 40 s, in turns. The whole one needs 21 cores.

| | p99, s | cores each | resident MB each |
|---|---|---|---|
| Version 3 | 5.2, 6.4, 6.0 | 0.234, 0.212, 0.219 | 115, 112, 114 |
| Version 4, before its speed work | 5.6, 6.2, 6.0 | 0.227, 0.226, 0.222 | 132, 128, 129 |

It is no slower and takes no more CPU. The program's file grew from 71 to 84 MB, and a drill counts those shared pages for a validator and again for each of its eight workers. In one sample that made 16 MB, the whole difference.
That sample also had 115 MB of heap against 94, which the means do not bear out, and which we did not follow up.
