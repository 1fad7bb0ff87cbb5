---
summary: "A checker that is short of cores takes a bundle's data chunks from about 28 depots. Where links are the limit, and in disputes, holders stay better."
since: "**Removed,** since real machines were slower with them. The code is in `experiments/wide-parcels`."
---

# Wide parcels, for checkers that are short of cores

**The problem.** On 500 machines of two cores, requests for chunks and parcels and their answers were 65% of all socket writes at the target's load, and a write cost 0.38 ms with its tunnel.
In a burst each validator made seven checks of 5 MiB, each with 350 messages and a decoding. [Parcels](parcels.md) existed only up to 880 kB, since larger ones need more round trips on an idle connection.

## The floor

For one check of 5 MiB among 600, calculated. The CPU is from [the coder's table](erasure-coder.md), and 70 µs for each end of a message.

| | from holders | wide parcels | floor |
|---|---|---|---|
| MB | 5.56 | 5.26 | 5.24 |
| messages | 418 | 50 | 2 |
| round trips on idle connections | 2 | 4 | 2, or 9 with two messages |
| ms for messages, at both ends | 59 | 7 | 0.3 |
| ms for proving and coding | 16.6 | 7.3 | 5.6, to encode again and hash |

Each halving of the messages costs a round trip, so no design has both floors. Past 50 there are 7 ms left to gain, beside a run of 100.

## What was built

- **Depots hold runs of data chunks,** up to 217 kB each, under one proof. So nothing is decoded. The bundle is still encoded again, and its root compared.
  Narrow parcels use the same proof, which spares them a seventh of their bytes at 400 kB.
- **Each chain has its own stretch of depots.** A depot sends 12 MB for a block, so drawn ones collide in a burst.
- **They are stocked right after the chunks,** and no longer once the block is saved, because a seated block is drawn by then. Saving took 715 ms before, and 721 after.
- **Only a check that would wait for a core takes them.** The first of a burst asks holders, and keeps the workers busy until the parcels come.
- **They are paced.** Parcels that are asked for together end together, and the workers idle until then.

A checker still asks only after the draw, and shows itself to fewer peers. Depots are a hint: saving, and what holders owe, are unchanged.

## Every run

All are simulated, with one seed. These have 500 rented machines and one burst of the brief's load, before seats. With 60 blocks the p99 is the longest wait, and swings by 0.6 s for little reason.

| | messages a check | mean, ms | p99 |
|---|---|---|---|
| Holders | 350 | 3,441 | 4,438 |
| The old parcels with eight chunks, drawn depots and a window of 33 MB | 47 | 3,843 | 4,333 |
| Wide, counting half of their bytes in the window | 98 | 3,289 | 4,284 |
| counting a quarter | 98 | 3,312 | 3,674 |
| and the first check too | 56 | 3,354 | 3,910 |
| or with 5% of spare chunks from holders | 113 | 3,339 | 3,765 |
| or giving silent depots 500 ms for 200 | 98 | 3,311 | 3,671 |
| A quarter, paced at the link's rate | 98 | 3,240 | 3,606 |
| **paced at 1.4 times that** | 98 | 3,220 | 3,567 |
| and parcels of half the size | 146 | 3,228 | 3,544 |

So the parcels gain 0.13 s by themselves, and pacing 0.09 more. We had guessed 0.3 s for the parcels. A trace showed the workers idle while six bundles came side by side.
What landed counts a third, which was not played alone.

| holders → wide parcels | messages a check | mean, ms | p99 |
|---|---|---|---|
| As landed, with seats, one burst | 350 → 144 | 2,632 → 2,404 | 3,379 → 3,046 |
| The same, three bursts | 351 → 113 | 2,744 → 2,598 | 3,524 → 3,314 |
| `full-target-light` for 8 s, before seats and pacing | 92 → 56 | 2,834 → 2,701 | 4,536 → 4,296 |

**The aim of 62 messages is met only for a checker that is busy all along.** In a burst, one or two of seven checks still ask holders, on purpose.
From the draw, nine in ten checks now end within 1.5 s. Those machines need 0.25 s for the first bundle, and 0.9 s of CPU for seven checks, of which 0.7 s is the runs.

## Where they lose

At first every overloaded checker took them, and any with a backlog.

| holders → wide parcels | mean, ms | why |
|---|---|---|
| `uneven.toml`, one burst | 6,313 → 6,723 | A checker can choose 200 quick holders of 600, but needs every depot |
| A third attacking, among 300 with three workers | 4,684 → 5,059 | The same, and the links were the limit |
| [The same on 500 rented machines](../../../experiments/wide-parcels/third500.toml) | 8,311 → 9,673 | Probably because 200 validators ask a disputed block's 28 depots at once |

So the sign is now a lack of cores, and never lateness. Disputes ask holders. And once over a sixth of a block's depots are silent, all are shunned for a while.
With that, the last row's mean from acceptance is 7.5 s, for 7.9 with holders and 9.2 before. That run [had other changes too](../approval/exposed-liars.md#with-the-shortage-rule), so it does not show this one's gain alone.

## Why they were removed

On 500 real machines, the first build with them took 3.72 s on the reference and 8.77 on `full-target-light`, where the build before had taken 3.18 and 5.14. [The loss lay in fetching](../../measurements/where-the-time-goes.md#the-last-table), and socket writes did not fall.
That is one run each, on other machines and with other changes, so it does not prove the cause. But only the simulator has shown a gain, and no budget was left to play both on the same machines. So [the code](../../../experiments/wide-parcels/README.md) went, 350 lines in all.
Those machines' profiles suggest why it gained nothing: [what costs there is carrying the bytes](../approval/the-slowest-checkers.md#what-a-check-costs), and parcels have as many.

`Stock` and `WantParcel` keep their byte for the width, so that no message changes. It can only be zero now, as it always was with wide parcels off.

## Not built

- **Whole bundles from backers or checkers.** A backer would send 100 MB, and an idle connection needs nine round trips.
- **Asking each holder for a burst's chunks at once** [was tried before](fetching-together.md). It still decodes, and does nothing for a steady load.
- **Availability votes to two backers for three.** They are the next largest part of the writes. But the third backer tells from them whether the others have failed.
