---
summary: "In a very small network, collectors called up to eleven more checkers when a backer was half a second late. They now wait for one run's time. That ends most of the waste, but `heavy` still needs fast cores."
---

# A slow backer gets one run's time

## The problem

`heavy` had passed on 15 cores, and then failed on 26, with a p99 of 17 s. We suspected direct votes, the warm mesh and [the fresh machine](../../measurements/first-run.md). **All three guesses were wrong:** the same code passed three runs of three on a fresh one.

| 754a8bc6, cut to 24 s, on 32 AMD cores | p99: fast, heavy, standard, quiet | cores | CPU-seconds that the host withheld |
|---|---|---|---|
| first | 1.23, 2.70, 3.31, 1.22 | 15.6 | 1 |
| second | 1.39, 3.64, 4.02, 1.25 | 19.1 | 7 |
| third, with huge pages for the allocator | 1.38, 2.59, 3.09, 1.24 | 15.3 | 0.5 |

It fails when the cores are slow, which 26 threads of a busy Xeon showed at once. We think that the failed run had busy neighbours too, since its host withheld 100 CPU-seconds in that round.

[Five backers make a costly block's certificate.](one-run.md) The block is included when two have finished, and drawn 0.4 s later. If one of the five had not finished 50 ms after that, the collectors called three or more others.
Each fetched the bundle and ran it from its start, which made the next block's backers later still.

## The fix

Collectors wait as long as the backers say that their run took, before they call anybody. A replacement would need that long too, so a backer that never answers costs one run more. Those who are then called get as long again.
Backers may lie about the cost, so the wait is at most twice the block's declared time, and at most 4 s.

These are 30 s on those 26 threads, once each. **The second run also shared them with builds at a lower priority,** so the waits compare badly.

| | further checks of the 25 large blocks | p99: fast, heavy, standard, quiet | cores |
|---|---|---|---|
| before | 120 | 2.60, 19.1, 12.9, 2.17 | 21.1 |
| after | 45 | 1.94, 18.2, 11.2, 1.50 | 20.7 |

**So it still fails there.** The roofline is five runs of 1.55 s of work a second, or 7.8 reference cores. Such a thread has [under half that speed](one-run.md), so the backers alone need about 17 of them, and the drill takes two more.
On the AMD cores the whole scenario [passes](../../measurements/hand-over-timings.md#heavy).

## The price, and the other options

Among 9 to 14 validators, a producer that hands a costly block to only three backers now waits one run longer. Our library and the gateway ask enough of them.

| not built | why |
|---|---|
| A backer tells the collectors that it is still running | It would spare that price, but needs a new message, and liars would send it too. |
| No spare checkers in the first call | It would save two runs for each late block, but each no-show would then cost a whole further run. |
