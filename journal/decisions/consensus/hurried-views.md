# A majority's complaints end a stalled view early, where a shorter deadline was not safe

**The problem.** A leader who announces itself and sends no block costs the whole deadline and a round of votes, about 2 s. A block needs three entries, so a third of such leaders decide its p99.

**The floor.** A withheld block looks like a late one. So a stalled turn cannot be shorter than the longest honest view that must succeed, plus the round that ends it. With round trips of 100 ms and small relay blocks, that is about 0.5 s.

## What was only argued

| option | why not |
|---|---|
| Pass over a leader whose view has failed | Among 600 each leads once in some minutes, so every liar still stalls once a lap. |
| A few standing leaders, who lose their seats by failing | Liars can succeed at the last moment instead. With a bare quorum they can also fail honest views, and so take the seats. |
| Give every other view to a leader that has just been quick | Half of the liars can be quick and empty. The runs of stallers stay as long. |
| A short deadline, lengthened for a block that is large or has begun to arrive | A liar can show that sign to all but one honest validator, and then neither certificate forms early. |

## The first try: a shorter deadline

After a time-out, the next 128 views get the block time and three times the median of the last 15 times from a proposal to its notarization. That is at least a third of the leader time-out, and at most the usual deadline. Idle leaders propose sooner in proportion. Once time-outs outnumber successes by seven, the full deadline holds again. A network without time-outs is never hurried, which was the fault of a fixed deadline of 0.6 s.

These are simulated waits in seconds, one run for each seed, before the simulator charged for the event loop.

| scenario | seed | today: p50, p99 | hurried: p50, p99 |
|---|---|---|---|
| `stalls`, 61 validators | 1 | 4.1, 10.0 | 2.2, 5.1 |
| | 2 | 4.2, 13.1 | 2.4, 7.1 |
| | 3 | 4.3, 10.0 | 2.3, 5.4 |
| `stalls-in-bursts`, `--cores 12 --scale 16` | 1 | 6.7, 11.1 | 4.2, 6.1 |
| | 2 | 5.3, 13.9 | 3.5, 6.6 |
| `hostile-leaders`, `--duration-s 78 --scale 16` | 16 | 4.7, 9.2 | 2.8, 6.7 |

## Why that is not in the product

Liars can shorten the median by voting promptly, begin a hurry with one stall, and then withhold their votes from honest leaders. Those views need the slowest honest validator, which the median never measured. Among 19, with one honest validator 300 ms away, the longest time without a finalized honest view rose from 3.8, 3.6 and 3.8 s to **9.4, 3.4 and 6.6 s**.

The first form of that test counted notarizations, and showed no harm. That was wrong: a block that is notarized after its view has been skipped is not built on.

The harm is less than stallers do today, so the design may still be the best. But it was not played at 600, with large relay blocks, or by the search. Next, give every fifth view after hurried time-outs the full deadline, and measure again once certificates are small.

## Why no timer alone can do both

A second look found that the fault is not in the tuning. All of this is argued and calculated, and none of it was built.

A validator that holds the block and sees no notarization is in one of two worlds. In one, the leader is honest, the liars withhold their votes, and one honest validator is slow. In the other, the leader lies and has kept its block from one honest validator. The two look the same to everybody but that one, and a liar can say whatever that one would. So a rule that ends the second view early also ends the first.

| variant | a stalled turn | turned against honest leaders, with one slow validator |
|---|---|---|
| today | 2 s | 2.1 s for each useful view |
| the hurry, which gives up when half of the views fail | 0.9 s | 4.8 s. Liars fail three honest views in four, and count their own empty ones as successes |
| it gives up at two fifths | 0.9 s | 2.5 s, but they can choose a gap of 18 s |
| every third view has the full deadline | 1.2 s | 4.3 s |
| only those who lack the block hurry, or the hurry ends when views fail whose block has come | 0.9 s for a plain staller, and 2 s for one who leaves a single validator out | no harm |

The last row would pass our scenarios, and stop no attacker who has read it. So it was not built.

What can do both is to take away the second world, by helping the one who was left out. That needs three new parts: a sum of half the validators' complaints, which ends a view; collectors who pass on whatever the leader has signed, so that everybody has the proposal or the proof of two; and pulls that widen at once. A stalled turn would take 0.9 s, and a split one about 1.2 s. A liar could still try a parent that some lack, or a large block. It is about 500 lines in the most delicate crate, so first measure whether `full-target-worst` needs it, once certificates are small.

## Complaints, which are in the product

[The protocol](argument-relay-chain.md#a-hurry) has the rules. These are a hostile turn's milliseconds in `consensus/stalls`: 19 validators, round trips of 100 ms, and six liars who cast no votes.
Each is the median of six turns, before the next leader collected votes. Without a hurry, a stalled turn takes the deadline of 1,700 and a round of votes.

| the leader | a turn |
|---|---|
| says nothing, or sends no block | 573 |
| tells just enough validators that the rest are no majority | 810 |
| leaves two out | 711 |
| does not announce itself to two | 447 |
| sends two its vote to skip, or a false signature | 576 |
| sends two another proposal | 571 |

With one honest validator 300 ms further away and all liars complaining, no other honest leader lost a view, on three seeds. That is the attack that ended the first try.

| simulated waits in seconds, one run each | before: mean, p99, longest | with the hurry |
|---|---|---|
| `stalls`, 61 validators | 3.8, 7.4, 8.1 | 2.2, 5.0, 5.4 |
| `full-target-worst`, its first 36 s | 4.6, 11.4, 13.5 | 3.7, 9.3, 11.2 |

In the second row only two views were cut short, since the liars are soon disabled. So much of that difference is luck.

**The three parts above were not enough.** These were missing:

- A leader could make two validators give up alone, by not announcing itself to them, or by sending them a vote to skip or a proposal with a false signature. The engine checks neither signature, and never votes for a block after it has voted to skip.
- Liars can slow an honest leader with forged entries: 199 forgeries and a full backlog, checked singly, take about 1 s (calculated). So coming leaders verify ahead, and the patience allows for the forgeries. That attack was not played at 600.
- Liars can make a view late for all but the coming leaders. Idle leaders then waited for work, and three of seven lost their views in an old test. Collectors now tell them.
- A validator that had just started took its own wait for a stall, and was hurried alone. In a bare quorum, an absent leader then cost a deadline. Those views no longer count, and whoever has passed over a leader in vain complains too.
- The patience learned only from blocks that came in time ([bug 741](../../bugs/bug-741-a-sudden-slowing-in-a-hurry.md)).

To end a view, the engine's clock jumps. Feeding it a false vote to skip in the leader's name would also work, but a collector would then ban the leader and ignore its true vote.

**What it does not do.** A leader that takes 1.1 s looks like an idle one, and sets off no hurry. The first two stalls cost whole deadlines. So `experiments/wait-bound.py` still counts whole deadlines, and its odds are an upper bound.
A run of stalls also makes an idle relay chain go at full pace for 32 views.

## The bridge

Its decisions now take the time as an argument and leave effects, and `engine/driver.rs` has the clock, the disk and the queues. That gains no speed. It lets a test show R10's order without an engine.
