---
summary: "Version 5 against version 4 with many small blocks on one machine: a third more past the knee, far more quick proofs, and no higher knee."
---

# Small blocks on 32 cores

**Both aims are missed.** The knee was to double, and has not visibly moved. A burst's p99 was to fall to 60%, and fell to 85% in the one quiet pair.
Past the knee, a third more blocks become final than in version 4, and far more get a quick proof.

Forty validators ran on one machine of 32 virtual AMD cores, 100 ms apart. Bundles had 2 to 20 kB, and ran for 1 ms. In the burst, 400 chains were due at once every 20 s, for 41 s. In the others, 300 chains offered 120 or 200 blocks a second for 30 s.
The builds were played in turns, in the order of the rows. "Final" counts the blocks a second that were final when the load ended, so it cannot reach what is offered. "Accepted" is the longest wait from acceptance.

| build | CPU that the host withheld, s | the burst: p50, p99, s | at 120: final, p99, quick proofs | at 200: final, accepted, quick proofs, the worst chain's share of the mean |
|---|---|---|---|---|
| dbfcd1be | 11 | 3.33, 4.05 | 98, 6.9 s, 22% | 72, 28 s, 2%, 0.69 |
| **3a568b8c** | 43 | 2.98, 3.43 | 99, 6.3 s, 99% | 96, 16 s, 52%, 0.63 |
| dbfcd1be | 149 | 3.42, 4.08 | 75, 14.6 s, 13% | 72, 42 s, 1%, 0.42 |
| **3a568b8c** | **1,724** | 3.62, 5.85 | 39, 36.2 s, 37% | Stopped after 170 s, while it audited |
| dbfcd1be | 124 | 4.39, 6.74 | 77, 12.6 s, 13% | 74, 28 s, 3%, 0.68 |
| **3a568b8c** | 246 | 3.74, 5.09 | 70, 15.5 s, 53% | 101, 21 s, 37%, 0.59 |

The host withheld more from the new build in each pair, and so much in the second that it says little. No drill that gave a report broke a promise.

An hour earlier, on another such machine, we played the code from before the work on speed in the same way.

| build | withheld, s | the burst's p99, s | final at 120 | final at 200 | accepted at 200, s |
|---|---|---|---|---|---|
| dbfcd1be | 109, 79, 44 | 3.98, 4.31, 4.14 | 73, 75, 80 | stopped, 72, 72 | stopped, 25, 31 |
| 38ec8e39 | 124, 232, 67 | 4.17, 4.43, 5.06 | 69, 63, 74 | 78, 76, 87 | 16, 16, 19 |

## What stands in the way

The validators take 23 of the 32 cores at either load, and the drill 2 to 3. [Their profile is flat:](a-small-blocks-system-calls.md) [signatures](../decisions/approval/signatures-in-batches.md) were a third, and no other cause is over an eighth.
What the batches saved now goes to quick proofs, which version 4 gave up at this load. We infer that from their share, and did not measure it by itself.
Twice the knee would take a design that signs, sends and checks for a batch of blocks, and not for each. We did not build one.
