---
topic: "Load"
summary: "A shortage held the machines to what had been offered before it. Now it measures them from its own beginning, and ends when it holds nobody back."
---

# A shortage measures anew

**The problem.** Among 500 machines that could carry the load, chains with four blocks a second waited 20 s, and the others 4 to 6 ([2901](../../bugs/bug-2901-fast-chains-fall-behind-on-full-machines.md)).

A shortage must begin within seconds, since [each second lets in four of work](shortage.md#what-each-step-gained) where the machines are four times too slow. So some will begin that nobody needed, and **those must be cheap.** They were not.

## The cause

1. The grants are what has lately become final in 12 s, by a mean over 10 s. Before a queue forms, that mean is only what was offered. Five seconds after a quiet time it is a tenth of the truth.
2. The grants then hold the machines to that. A grant takes its room for about 7 s, and slow chains' idle grants take a part of the rest, so the mean only creeps up.
3. Slow chains have a grant of 6 or 12 s in hand, and notice nothing. A fast chain has 1 s.
4. Within a shortage every overloaded validator signed, however short the queue. On full machines it never ended.

## Options

[A model](../../../experiments/lax-backers/meter-model.py) of one queue with fixed delays shows the same picture. Each cell is the longest wait of a fast chain from when due, in seconds, with a shortage that begins after 5 s.

| | `full-target-light`, on machines with 15% to spare | the same, with steps that take 2 s more | on 80% of what it needs | 300 like chains, with 5% to spare |
|---|---|---|---|---|
| no shortage | 7 | 9 | 24 | 6 |
| as it was | 30 | 45 | 31 | 17 |
| turns go by their ends, and a chain saves up 12 s of them | 25 | 37 | 25 | 13 |
| validators sign only while the queue is long | 19 | 28 | 36 | 15 |
| all before the beginning counts as 2 s | 10 | 19 | 26 | 8 |
| that, and a chain holds twice as many grants as it has blocks pending | 7 | 13 | 25 | 8 |
| all of the last three | 7 | 13 | 25 | 7 |

**Our wrong guess** was the order of the turns, since only fast chains suffered. Mending that gained little, and was not built.
Leaving idle time out of the mean did as well as measuring anew in a first model. But it helps only a network in which nothing at all was pending, as at a drill's start.

## The rule now

| | why |
|---|---|
| The mean covers 2 s at the beginning, and grows to 10 s | A queue exists from then on, so what becomes final is what the machines can do. It also forgets a faster past sooner |
| A chain holds one turn, a grant for each pending block, and as many again up to the blocks of 3 s | From a grant to inclusion takes longer than a block is then pending. Chains with intervals over 3 s get no more, since their idle grants take room |
| Validators renew a shortage only while some chain has no grant left, or 6 s of work is pending, or under half of all floors are served | Otherwise it holds nobody back. The last is for a queue that is stuck with the backers, where the relay chain cannot see it |

Liars gain nothing new. A majority must still sign, and they could keep silent before. Hostile chains that declare more than they run raise the mean as before, and for the first seconds up to five times as much. The room is then still within the credits.

**What is left.** A chain with blocks pending gets no grant until the first blocks are final, so a needless shortage still delays a fast chain once: by 4.6 s in the relay chain's test, where it was 9.1. A first grant of 3 s would cure that, and add a calculated 12 s to the longest wait where the machines are four times too slow.
