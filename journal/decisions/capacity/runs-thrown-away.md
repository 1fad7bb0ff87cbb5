---
topic: "Load"
summary: "On slow machines, backers threw half-done runs away, and the pace took a long run for a queue. The pace is mended, and the runs are not."
---

# Runs that were thrown away, and a pace that misread slow runs

The small copies of bugs [45](../../bugs/bug-45-too-little-cpu.md), [360](../../bugs/bug-360-long-blocks-on-slow-machines.md) and [863](../../bugs/bug-863-a-backlog-that-stays.md) still failed at 57e10ceb. In that of 360, the six runs that each block needs take 84% of the workers, so all of its shortage was waste.
Five changes were built, each local to a validator. **The third and the fifth landed.** The first two are [a patch](../../../experiments/lax-backers/kept-runs.patch), for [the reason below](#why-the-first-two-did-not-land).

1. **A backer's run goes on when the block is included,** and serves for its approval. Among over fourteen validators it was dropped, and the same validator often began the block again. Among fewer, both ran side by side.
   From 200 validators on, few backers' tickets count, and nothing has changed. A hand-in that is put off, or a dispute, still lets a second run begin.
2. **Surplus checks are told by the level that a certificate needs.** They went by the level that checks at once, which among 16 has twelve validators where six suffice. That changes nothing among over about 36.
3. **The pace takes twice a chain's measured run off its delay,** up to the same 8 s as for declared time. A run of 2.75 s made every approval late, even beside idle workers.
4. **A cut credit of over one block is rounded up.** At 1.9 blocks a chain got one at a time, which just matched its rate.
5. **Where CPU is short, credits come back three times as slowly.** All chains came back in one wave, before the first of their blocks showed on the relay chain.

The drill `cascade-heavy` slows a check by sleeping, which looks like a lack of CPU. So as they landed, the third goes by the clock, and the fifth by a late event loop.
The figures on shared hosts are from before that: they went by a run's work, and also counted workers with under half a core as short.

## Each by itself

Each cell is one simulated run of [these scenarios](../../../experiments/lax-backers/README.md), in seconds. Any change makes another run, so a difference of 3 s can be chance.

| | `long-blocks`: longest wait, from acceptance, least blocks of a long chain | `slow-spell`: recovery, the last blocks' wait | `first-burst`: from acceptance, final blocks |
|---|---|---|---|
| before | 62, 30, 8 | 40, 31 | 40, 292 |
| 1 | 49, 20, 10 | 33, 26 | 42, 293 |
| 2 | 47, 27, 10 | 35, 21 | |
| **3** | | 34, 24 | |
| 4 | | 42, 30 | |
| **5** | | | 34, 304 |
| 1 and 2 | 31, 18, 13 | | |
| 3 and 4 | | 34, 21 | |
| 1 to 4 | | under 30 | |
| all five | | 32, 9 | |

The fourth gains nothing alone. With the first three and a steeper order, rounding to the nearest block took the recovery from 37 to 31 s.
But it fails `credits_come_back_no_faster_than_relay_blocks_can_show_what_they_let_in`, so it was left out.

**The costs.** The first keeps more hand-ins in the backers' queues, and alone it raised the mean wait from acceptance in `first-burst` from 22 to 25 s.
The third lets more blocks in: that mean in `slow-spell` rose from 9 to 12 s. With the fifth, credits can stay cut for 39 s after the queue has gone, and not 13, if the backer still counts as overloaded.

## Why the first two did not land

These are the two tests `on_slower_machines`. A cell has the longest wait from acceptance, and the percent of their rates that the long chains and the others kept.

| | eight times as slow | four times |
|---|---|---|
| **3** | 47 s, 20, 25 to 45 | 26 s, 45, 80 to 95 |
| 3 and 4 | 48 s, 15 to 20, 25 to 45 | 27 s, 45, 74 to 95 |
| 1 | 43 s, 15 to 20, 37 to 85 | 22 s, 55 to 65, 95 to 100 |
| 1 and 2 | 42 s, 15 to 20, 50 to 85 | 19 s, 70, 95 to 100 |
| all five | 43 s, 15 to 20, 45 to 85 | 19 s, 65 to 70, 95 to 100 |

At four times the least share is 73% of the mean, which is what bug 360 asks. But no credit is cut any more, and that test demands a cut.
At eight times no chain loses anything, but the others gain so much that the least falls to 24% of the mean, and that test demands a third. Fault tests are not changed, so long blocks must first be given more at eight times.

With all five, the copy of [bug 560](../../bugs/bug-560-a-thousand-short-of-cpu.md) had a longest wait of 70 s. Before, 58 of its blocks were never final.

## What else was left out

| try | result |
|---|---|
| Surplus checks twice or four times as late | Long chains got 12 blocks for 10. But a needed replacement would come after disputes. |
| Credits come back five or thirteen times as fast beside idle workers | Alone, `slow-spell` recovered in 36 s, and with other changes in under 30 to 37. Workers are idle between waves too, so it would undo the fifth change. |
| Four times the run is taken off | 34 to 37 s. |
| A backer takes two blocks of a slow chain | 38 s for 37. |
| A backer with a full queue joins one that has spread the block | Alone, 40 s in `first-burst`. With 1, 2 and 5 it gave 32.6 s, and 29.7 with the steeper order. |
| A cold backer takes two blocks, and new chains wait while the delay is over 10 s | 37 s in `first-burst`. A healthy cold network would refuse blocks too. |
| Backers reveal their approvals whatever their tickets | 31.8 s for 32.6 in `first-burst`, and a recovery of 13.7 s for 11.9 in `backlog`. Fewer messages to later teams added nothing. |

Only what landed was [played among hundreds](../../measurements/the-pace-among-600.md).
