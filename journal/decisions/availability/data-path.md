---
round: 2
topic: "Rebuilding the pipeline"
summary: "A producer uploaded its copies in turn ([no longer](../gateway/delivery.md)), and checkers' fetches shared one window and one learned time-out. Repair stayed outside it [until later](fetching.md)."
---

# The path of a bundle's bytes

Two stages of the wait are spent moving a bundle: from due until saved, and from a checker's call
until its verdict. For a 5 MiB block at 500 Mbit/s, the producer's link carried three copies side by
side before anything started. Checkers began their fetches 260 ms apart, a constant fitted to
[one cluster](../../measurements/full-load.md), although one bundle takes 88 ms of such a link.

Unless a table says otherwise, its figures are single runs of `lattice-sim --scenario` with 150
validators and a round trip of 100 ms, in milliseconds. The simulator and the drills' links have
**no TCP slow start**, and nothing here was run on real links or at 600 validators.

| name | aligned blocks of 5 MiB | cost of the rules | Mbit/s |
|---|---|---|---|
| light | 8 | 10 ms | 500 |
| heavy, about 5.5 checks for each validator as at full load | 20 | 100 ms | 256 |
| withheld: heavy, and 49 validators serve no chunks | 20 | 100 ms | 256 |
| thin | 3 | 10 ms | 50 |

| before → after the first version | due until saved, mean | whole wait, mean | whole wait, p99 |
|---|---|---|---|
| light | 535 → 463 | 2,272 → 2,086 | 2,647 → 2,379 |
| heavy | 873 → 765 | 3,743 → 3,333 | 4,332 → 3,764 |
| withheld | 873 → 764 | 4,272 → 3,781 | 5,135 → 4,104 |
| thin | 3,549 → 2,982 | 7,419 → 6,513 | 7,981 → 7,280 |

## Real processes gained much less

These are three alternating runs of 30 s of `wide-area`, before and after, on a quiet machine with 32
cores. Each is the median, with the range, in seconds. Fetched chunks were still copied (see below).

| p99 | before | after |
|---|---|---|
| saving | 0.74 (0.68 to 0.74) | 0.59 (0.58 to 0.73) |
| the wait | 3.25 (3.11 to 3.31) | 3.12 (3.08 to 3.25) |
| saving, with 18 killed and 19 frozen | 0.71 (0.66 to 0.71) | 0.59 (0.55 to 0.74) |
| the wait, with those faults | 4.41 (4.17 to 5.28) | 4.39 (4.15 to 4.70) |

**The change in the wait is within the noise,** and CPU did not change. We had guessed that the spacing
of fetches made most of this scenario's tail. But a validator has only about three large checks there.
Our present guess is that the burst is short of CPU: 420 checks of about 40 ms each share the 32 cores
with everything else. We have not confirmed that.

## Uploading in turn

This has since been [measured with slow start, and removed](../gateway/delivery.md).

A copy waits until those ahead of it are sent. A real connection may be slow because it is cold, or
because its backer is faulty, and then the link is idle. So a copy waits at most one round trip for a
single copy ahead of it. The backers then start at different times, and equal shares of the chunks
are no longer best. The figures are the mean time until saved.

| option | light | thin | remarks |
|---|---|---|---|
| three copies at once, equal shares | 535 | 3,549 | |
| in turn, shares 1:1:0 | 487 | 3,251 | The second backer finishes late. |
| in turn, shares 1:1:1 | 454 | | The first two reach two thirds only if every one of their holders answers. |
| **in turn, shares 2:2:1** | 463 | 2,982 | The first two reach four fifths, so a dead third backer costs nothing. |
| one copy, which the backers exchange in stripes | not built | | By arithmetic it saves up to 40 ms more when light, and about 1 s when thin. It adds a hop over cold connections, and every backer can stall the others. |

The producer's encoding takes 10 to 60 ms in these drills. We did not overlap it with the upload, since
a backer needs the signed header before it reads a bundle.

## One window for all fetches

A validator has one budget of bytes asked for and not received (`policy/src/window.rs`). Each chunk
that comes makes room for the next request, of the same fetch or the next. The budget is 1.25 times the
present rate times the lowest recent delay, and at least 8 MiB.

| call until verdict, p50 / p99 | light | heavy | 20 blocks, 500 Mbit/s, 300 ms |
|---|---|---|---|
| at least 6 MiB | 311 / 664 | 942 / 1,664 | |
| **at least 8 MiB** | 307 / 598 | 963 / 1,670 | 869 / 1,640 |
| at least 32 MiB | | 1,018 / 1,683 | |
| a fixed 8 MiB | | | 862 / 1,936 |

So the controller matters only on long or fast paths, and elsewhere the floor decides. The first version
used the highest recent rate, as BBR does. Where several validators share a link, each would then have
claimed the rate that it saw while the others were idle, so we changed it by argument, without a run.
The floor is large because a chunk on an idle TCP connection takes two to four round trips. On a thin
link it is over a second of queue, as the old budget of 10 MiB was.

## One time-out

Fetches and distribution each had their own rules for when an answer is late. Both now use
`policy/src/hedge.rs`. If `k` of `needed` answers came within `t`, the forecast for all is
`t × needed / k`. The time-out is the lowest forecast so far plus a slack, so liars cannot stretch it by
answering slowly. The producer's plan and the fetch of a whole bundle still have their own timers.

The slack is a real trade-off. An early replacement often only duplicates a chunk that was queued, and
forces decoding. One heavy run favoured 50%, with a median verdict of 875 against 963, and we took it
for a while. These runs, on a later commit, brought us back to 15%, since the wait comes before bytes.

| slack | heavy: time-outs | heavy: verdict, p50 / p99 | heavy: kB/s of chunks | withheld: verdict | withheld: wait, p99 |
|---|---|---|---|---|---|
| **15%** | 196 | 930 / 1,593 | 2,633 | 1,322 / 2,325 | 4,464 |
| 30% | 62 | 911 / 1,594 | 2,613 | 1,377 / 2,525 | 4,682 |
| 50% | 56 | 909 / 1,592 | 2,531 | 1,405 / 2,427 | 4,726 |

We also expected the holders of data chunks to be a bottleneck, since some hold those of five blocks at
once. Asking all holders evenly changed the light case from 331 / 610 to 322 / 621, and the thin one
from 1,534 / 3,317 to 1,314 / 3,085. It makes every check decode, which costs 9 ms, so we did not keep it.

## Whole bundles on a thin link

All checkers of a small block ask its two backers. When that is slow, asking the other backer only
doubles both queues. A bundle of over 64 KiB from afar now goes to the chunks after one try, and a late
bundle is still taken. With 300 validators, 200 kB and 25 Mbit/s, the time to a verdict went from
1,072 / 1,354 to 677 / 941. The backers still send those bundles, and cannot refuse by their queue.

## The CPU of a check

In a profile of 48 validators with 5 MiB blocks on a very busy machine, copying was 9% of all samples,
BLAKE3 6% and the coder 2%, and the kernel had 32%. A fetched chunk now shares the memory of its message,
and a backer's data chunks share the bundle's. Each removes one copy of the bundle; we did not measure
the effect. Huge pages for the bundle in the rules' memory saved 0.3 of 1.4 ms in a test with bare
memory, which is not worth a wait for the kernel to compact memory.
