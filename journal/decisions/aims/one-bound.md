---
round: 3
summary: "The steps' bounds are added up to one, and checkers are called even while the relay chain stands still."
---

# One bound for a block, and a clock that hostile leaders cannot stop

**The problem.** The relay chain, admission and the calling of checkers each had a bound of their own, and these added up to more than
60 s. [The protocol](../../../docs/protocol/bound.md) now gives each step its plain way, and one script adds them up.

Adding them up showed a flaw. A block's age decides when new collectors join and how many validators may be called. It was counted on the
relay chain, less its stalls, so hostile leaders slowed it. The search found the same: after an unlucky draw, with liars who only abstained, a block waited 35 s.

These are simulated waits from acceptance, in seconds, as p99 / longest for each seed that we ran. The last three scenarios are in `experiments/overload`.

| the age follows | `hostile-leaders`, 80 s | `slow-liars` | `short-of-cpu` | `many-packets` |
|---|---|---|---|---|
| the relay chain | 15/15, 11/14, 14/21 | 24/26 | 29/48, 29/43, 32/42, 27/44 | 28/38 |
| the validator's own clock | 8/14, 10/13, 11/14 | 15/19 | 29/61 | 28/37 |
| **its own clock, unless it is overloaded** | 8/14, 10/15, 11/14 | 16/19 | 31/42, 28/47, 30/51 | 27/36 |

The second design began 46 checks a block in place of 40 when CPU was short, which is the cascade that the first was meant to avoid. A validator
already knew whether it was overloaded, for admission. The third uses that one sign for both. It costs up to a tenth more checks under hostile leaders.

## The sum

| views allowed for an entry | over 60 s, without a dispute | with one |
|---|---|---|
| two, with the age from the relay chain | 1 in 43,000 | 1 in 220 |
| **two** | 1 in 64,000 | 1 in 240 |
| one | 1 in 1,100,000 | 1 in 15,000 |

We expected the clock to move these odds more. It hardly does, because runs of hostile leaders make the tail: five entries need ten honest
views, and each hostile view between them costs 2 s. We publish the row with two, although an entry that is pushed to two leaders seldom misses the first.
The next gain would be fewer entries in a dispute, or a shorter deadline.

## Beside the simulator

| attack | longest wait |
|---|---|
| [the review's attacks](../../reviews/review-of-53d84b8.md), without disputes | 27 s |
| the same, with disputes | 21 s |
| `hostile-leaders` | 15 s |
| [the search](../testing/search.md), with hostile chains that overload a small network | 38 s |

The model lets a block without a dispute exceed 30 s one time in three, and 40 s one time in 46, so it is on the safe side of all these.
