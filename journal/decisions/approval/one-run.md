---
summary: "Among up to fourteen validators, a costly block's backers make its certificate, so it is run five times at once, and not thirteen times in two rounds."
---

# In a very small network, a costly block is run once

## The problem

The drill `heavy` never settled: 768 of 820 blocks were final 90 s after its load had ended, with all 32 cores busy. Its load is 1.55 s of work a second.

**Nobody ran a block twice, and nothing was stuck.** No block lapsed, no chain was suspended, and collectors called for no-shows 17 times. The gateways ran nothing, since the posts give the head.
But at least twelve validators check each block at once, so all thirteen ran it, where five verdicts suffice. That is 20 reference cores.
The missing blocks were the heavy and standard chains' surplus, which overloaded backers were still refusing.

**A full machine's core is half a reference core.** This is the work program in one process, on a busy Xeon of 2.1 GHz. Each cell is the median of 15 runs, in turns, of 100 ms of `work_ms`.

| CPU ms | small pages in the first 2 MiB | huge pages |
|---|---|---|
| no counting at all | 193 | 190 |
| counting fuel and stack | 234 | 215 |
| that, with Cranelift's inlining | 201 | 186 |

So the machine accounts for a factor of 1.9, and our counting for 1.2, on a program that makes a call every 50 instructions. The load needed 45 cores.
With endless cores it would still have failed: a standard block ran for 2 s at its backers, and then for 2 s at its checkers, against a limit of 5 s in all.

## The options

| option | runs | runs in a row | |
|---|---|---|---|
| everybody checks at once | 13 | 2 | as it was |
| only those who are called check | 6 or 7 | 2 | calculated to miss the 5 s |
| holders begin to check when their chunk comes | 6 | 1, and a fetch | It would serve up to about 70 validators, but they would run blocks that nobody has backed. Not built. |
| the producer asks `faulty` + 1 backers, and the others wait for a call | 5 | 1 | **chosen** |

No rule changed: `faulty` + 1 approvals have always made a certificate, and backers may approve. Each further backer costs the producer an upload, so this ends at five, and leaves cheap blocks alone.
**A larger network gains nothing by it,** so `heavy` now says less about one than it was meant to.

## Figures

The p99 in seconds, of one run each.

| | fast | heavy | standard | quiet | cores |
|---|---|---|---|---|---|
| the limit | 2.5 | 5 | 5 | 2.5 | |
| simulated for 24 s with `--engine-factor 1.9`, before | 2.70 | 4.08 | 5.51 | 1.67 | |
| the same, after | 2.22 | 2.95 | 3.48 | 1.56 | |
| real processes for 36 s on 32 EPYC cores, before | 2.80 | 38.1 | 21.1 | 1.80 | 27.7 |
| the same, with all the changes on this page | 2.06 | 3.08 | 3.45 | 1.75 | 14.6 |

## Smaller changes

- **A worker is no longer stopped between two slices,** unless another check takes its place. It had lost its core every 25 ms, and waited for the event loop. We did not time this alone.
- **A module that begins with over 2 MiB of memory gets huge pages for all of it.** That is the 8% in the table, which is near that machine's noise.
- **Inlining stays off.** It gains 14% on this hand-written program, but Rust has already inlined real rules. Wasmtime leaves it off too, and one wrong instruction would fool every checker alike.
