# No-shows are replaced after half the time, and silent holders sooner

[The protocol](argument-approval.md#adding-checkers-without-a-cascade) has the rules, and [the experiment](../../../experiments/hash-approvals/README.md) the commands.
All figures are simulated seconds from when a block was due, of one seed unless there are two. Other changes landed between the groups of rows, so compare within a group.

## The problem

With a third withholding chunks and approvals, the reference's p99 was 11 s. Half of the first checkers approve after a time A, and the collector then waited 2A for the rest, who never come.

## Each change alone

| change | mean | p99 | checks |
|---|---|---|---|
| **200 validators, three bursts** | 6.68 | 9.8 | 62 |
| Wait A/2, and 2A while the collector is overloaded | 5.54 | 8.3 | 67 |
| The same without that guard | 5.44 | 10.2 | 67 |
| Without the guard, but approvals that keep coming always put it off to 2A | 5.86 | 9.6 | 62 |
| **200 validators, the first burst, two seeds** | 6.55, 7.58 | 7.5, 13.2 | 71 |
| Wait A/4 | 6.20, 7.26 | 7.5, 12.1 | 72 |
| A chunk is late after twice the usual delay, not four times | 5.20, 5.64 | 5.7, 8.8 | 71 |
| **The same, and the ceiling rises sooner** | 7.12, 7.14 | 8.9, 9.5 | 75 |
| Late after twice what nine in ten took (**built**) | 5.59, 5.99 | 5.9, 6.7 | 75 |
| After 1.5 times that | 5.50, 5.80 | 5.8, 6.0 | 76 |
| **600 validators, two bursts** | 7.57 | 11.4 | 105 |
| The short wait, with [strata and sums](summed-approvals.md) | 6.67 | 9.4 | 130 |
| And the ceiling and the time-out | 5.55 | 6.8 | 137 |

The aim was about 6 s. The longest wait at 600 fell from 25 s to 7.8.

**Our wrong guess** was that the collector's wait was nearly all of it. Logs of each check showed that the first fetches took 1.4 s in place of 0.4, because silent holders kept their place in the window until they timed out.
That lengthened A, the wait that follows from it, and the replacements' own fetches.

**The longest waits were short draws.** Once in a thousand blocks a bare quorum holds too few tickets below the ceiling of 2 s, which then rose by under one tranche a second.
It now rises with the root of the time, and so makes a third of its way in 2 s. The pairs of rows above do not isolate it: the second seed's longest wait fell from 13.2 s to 9.5, and the first one's rose from 7.5 to 8.9.
A hostile collector can call about 20 more validators for a block that is 4 s old.

## What it costs elsewhere

| run | before: mean, p99, checks | after |
|---|---|---|
| `thin-links`, 20 s of it, with a plain factor of 2 | 6.4, 17.2, 41 | 7.6, 21.7, 42 |
| the same on a later commit, with 1.5 times nine in ten | 6.0, 13.7, 39 | 6.3, 16.2, 41 |
| with twice nine in ten | | 6.1, 15.2, 40 |
| `cascade`, all changes | 5.4, 24.2, 48 | 5.2, 25.0, 49 |
| `cascade-heavy`, all changes | 8.9, 34.9, 49 | 7.9, 31.8, 51 |
| `short-of-cpu`, the short wait alone | 56, 113, 41 | the very same |

The two cascades were scaled to 150 validators with 3 and 6 chains, one worker and a pace of 500 ms, and kept their limits. We did not play them as drills.
On thin links answers are late because they are queued, and a plain factor of 2 made more of them. So the time-out is short only while nearly all answers are alike.

**A/2 alone cascaded in the unit model.** With checks of 3 to 17 s it made 183 checks where 75 are allowed, since the collector itself was idle and saw no overload.
So approvals that keep coming still put the wait off when A is more than 2 s beyond what the block's size and time explain.
