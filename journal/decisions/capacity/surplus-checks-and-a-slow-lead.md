---
topic: "Load"
summary: "Under overload, surplus checks and relay blocks gave way to nothing. Now they give way to needed checks."
---

# Surplus checks and a slow lead

The review of the 60 s at 17f47d9e found two kinds of waste under overload. Both cures are local to a validator, and change no rule of the relay chain.

Each figure is one simulated run of 25 to 40 validators, from [these scenarios](../../../experiments/lax-backers/README.md). A cell has the longest wait from acceptance in seconds, and the number of final blocks.
Where all or nearly all blocks became final, † marks the longest wait from the due time instead. The review's own figures repeated to within 8%.

## Surplus checks

A check for a high ticket was due 25 ms later for each lower ticket, while queues were 10 to 30 s long. So an old block's surplus checks ran before a new block's needed ones.

| delay beyond the 25 ms, at most 8 s | `short-links` | `short-workers` † | `short-and-hostile` † | `first-burst` | `shorter-links` | `shorter-workers` |
|---|---|---|---|---|---|---|
| none | 34, 338 | 24, 105 | 27, 92 | 60, 167 | 75, 141 | 31, 294 |
| only above the first level, 8 s at twice that level | 26, 368 | 23, 87 | 24, 64 | 52, 184 | 60, 166 | 34, 345 |
| the same, four times as steep | 25, 398 | 30, 80 | 23, 76 | | | |
| **in proportion to the ticket, 4 s at the first level** | 25, 386 | 25, 51 | 20, 61 | 51, 189 | 52, 179 | **49**, 377 |

The last row's last two runs also had the slow lead switched on, but their hosts are not short of CPU.
We kept that row, because it ends the most blocks where the shortage is worst. Much of its gain comes from ordering the tickets below the first level, which we had not expected.
The delay goes by the first level and not by a count of tickets, so it is the same in a network of any size. Its cap keeps a needed replacement ahead of disputes, which are due after 12 s.
Networks whose backers can make the certificate are left as they were.

**The cost** shows where workers are about four times too few. Approvals end sooner, so the pace refuses less, and accepted blocks wait longer for their backers.
On two other seeds of `shorter-workers` the wait rose from 28 and 28 s to 45 and 51 s, with 27 and 30% more final blocks. With six times too few workers it went from 45 to 48 s.
We guessed that those blocks lacked a second backer. Letting a backer with a full queue join one that has spread the block changed nothing: 46 s for 45.

## A slow lead

A relay block costs every validator the same CPU however little it holds, and checks get only what is left. So a leader that is short of CPU now proposes at the idle pace.

| a leader slows down if it is | `first-burst`, alone | with the delay above |
|---|---|---|
| never | 60, 167 | 51, 189 |
| starved, which means that its event loop wakes late | 44, 204 | |
| short of CPU, with work queued | 41, 249 | |
| overloaded and short of CPU | 41, 249 | 37, 295 |
| that, and a block has awaited approval for 3 s | | 36, 277 |
| **that, and a block has awaited approval for 5 s** | 45, 235 | 37, 288 |

Two late wakings in 10 s count as overloaded and short of CPU, and a noisy host has those with cores to spare. Without the last condition, such hosts would turn finality in under a second into several.
Liars can make an approval late, but that slows no leader that has CPU. On two other seeds, both changes took 57 and 55 s to 48 and 49 s, and 165 and 180 blocks to 274 and 275.

**The cost.** While it acts, each step that needs a relay block takes up to a second.

With both changes, but without the last condition, `standing-queue` went from 46 to 42 s. `backlog` recovered in 11.2 s instead of 16.0, and in 14.8 with the slow lead alone.

## Not run

Neither change was played among 600 validators, or timed on real processes.
