# Stages act on the sum of intents

**The problem.** On 500 real machines, 1.23 s of a block's 4.5 lay between its inclusion and its draw. A validator released its beacon share only once the including block was finalized and filed.
That is a proposal and three rounds through collectors: the notarization, the intents and the finalization.

| the share leaves with | gain, s | |
|---|---|---|
| the notarization | 0.35, calculated | Each skipped view is a free try at the draw |
| the validator's own intent, and signs the view | 0.27, in a prototype | Liars who know the shares of absent validators get the beacon from too few intents, and can still skip the view. It also has five traps, which an earlier page lists |
| **the sum of intents** | **0.10** | **Chosen.** No format changes, and it is safe with a third of the shares public |

**What was built.** The bridge pairs the newest sum with its view's notarization, and the importer hands that block's state straight to the event loop. A finalized state takes the same way, so it no longer waits for the archive's sync.
Reads, repair and the ticks compare a state with the archive, so they keep the final one, as `ctx.finalized`. On a settled one they would take a proof that is not yet filed for a lost one.

**Figures.** Simulated: 200 validators, 100 ms apart, on cold links of 500 Mbit/s. Each cell has seeds 9, 10 and 11.

| ms | mean before | mean after | p99 before | p99 after |
|---|---|---|---|---|
| 100 kB blocks | 1671, 1655, 1656 | 1576, 1550, 1560 | 1899, 1908, 1823 | 1795, 1782, 1839 |
| bursts of 5 MiB | 2885, 2877, 2908 | 2779, 2792, 2788 | 3013, 3088, 3072 | 2903, 2987, 3006 |

**The cost** is about 130 lines, and no message or signature. Over seven seeds of the burst, checks for each block rose from 45.2 to 47.9, and in one seed to 52. Small blocks had no more.

**What got weaker.** An intent used to bind nobody. Now a validator that forgets one on an unnoticed old disk can help a full third of liars to skip a settled view.
It already counted among the faulty ([bug 12](../../bugs/bug-12-old-disks.md)). A validator that sees a settled block replaced stops.

**What we missed.** A review found that no old disk is needed. Liars can claim to be fenced, so that a few wiped validators vote without a nonce, and skip a view for which they have sent intents ([2561](../../bugs/bug-2561-a-wiped-intent.md)).

**The tests** are in `testing/sim/tests/sim/settling.rs`. The simulator's checker holds every honest share to a quorum of intents.
When we let any view that is over settle its block, a height had two states, and the checker saw an early share. No test has liars who hold public shares.
