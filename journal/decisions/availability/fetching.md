---
round: 3
summary: "Holders are asked in a secret order, within a window that follows the measured delay up to a cap."
---

# A secret order of holders, and one window

**The problem.** Checkers asked the holders of data chunks first, to save decoding. Who those are follows from the block's id, so a producer could choose
ids that gave them to liars. The liars answered ever later, the learned time-out followed them, and honest blocks waited 84 s. Separately, on thin links
a fixed time-out replaced each late request with more, and repair ran outside the window.

| option | outcome |
|---|---|
| Keep data chunks first, with scores for peers and probes to forgive them. | That was 53d84b8. Liars steer both. |
| Draw holders anew for each fetch. | Not built. Every connection is then idle, and pays TCP's slow start. |
| **One secret order for all blocks.** Those who fail go to the back. | Chosen. It needs no scores and no probes. Each check pays for decoding. |

An attack on the design showed that "to the back" alone lets the front fill with liars: they make honest holders look late by loading them, and behave until
they are all in front. So the list of suspects holds at most `faulty`, and the oldest returns to its place.

The window is multiplied by (lowest delay + 100 ms) ÷ usual delay in each round. Liars are among those who answer, so both effects are capped: the time-out at 4 s, and the window by a floor of an
eighth of the most urgent fetch. A target queue of 200 ms gave a slightly better mean. We kept 100, since the relay chain's messages wait in that queue.

| simulated | 53d84b8 | now |
|---|---|---|
| chunks that come ever later, longest wait | 84 s | 8 s |
| `thin-links`, p99 | 91 s | 35 to 39 s |
| `experiments/overload/many-packets.toml` | 223 of 688 final | all final, p99 43 s |
| `experiments/overload/slow-liars.toml`, p99 | 26 s | 23 to 25 s |

The rows include [the admission window](../capacity/admission-window.md).

**A check that faults or is evicted** used to keep its room while it paused, so nine such blocks stopped every other check for good. It now gives the room up. That was not enough:
with 96 such blocks one was always awake, and they were the oldest. Checks that have failed before now come last.

## Slow start looks like a queue

Timed alternately with 456e4e1, `wide-area` with slow start has a better median and [a worse p99](../../../docs/performance.md#on-one-machine): approval's rose from 1.7 to 3.7 s.
The simulator does not show it, and gives 1.0 s. At 150 validators a chunk has 100 kB, so on an idle connection it needs three or four round trips. The likely cause is that the window takes that for
a queue, and the time-out of 400 ms for a failure. In single short runs on a busy machine approval's p99 was 3.9 s as it is, 2.2 s with `queue_ms` at 500, and 2.3 s with time-outs of at least 1.5 s.
The first of those [harms thin links](../../measurements/full-load-third-round.md), and the second slows the replacement of silent holders, so neither is taken yet. A delay that allows for each chunk's round trips may cure both.
