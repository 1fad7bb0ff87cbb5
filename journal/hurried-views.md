# A shorter deadline after a time-out halves what stalling leaders cost, but is not safe yet

**The problem.** A leader who announces itself and sends no block costs the whole deadline and a round of votes, about 2 s. A block needs three entries, so a third of such leaders decide its p99.

**The floor.** A withheld block looks like a late one. So a stalled turn cannot be shorter than the longest honest view that must succeed, plus the round that ends it. With round trips of 100 ms and small relay blocks, that is about 0.5 s.

## What was only argued

| option | why not |
|---|---|
| Pass over a leader whose view has failed | Among 600 each leads once in some minutes, so every liar still stalls once a lap. |
| A few standing leaders, who lose their seats by failing | Liars can succeed at the last moment instead. With a bare quorum they can also fail honest views, and so take the seats. |
| Give every other view to a leader that has just been quick | Half of the liars can be quick and empty. The runs of stallers stay as long. |
| A short deadline, lengthened for a block that is large or has begun to arrive | A liar can show that sign to all but one honest validator, and then neither certificate forms early. |

## What was built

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

## Why it is not in the product

Liars can shorten the median by voting promptly, begin a hurry with one stall, and then withhold their votes from honest leaders. Those views need the slowest honest validator, which the median never measured. Among 19, with one honest validator 300 ms away, the longest time without a finalized honest view rose from 3.8, 3.6 and 3.8 s to **9.4, 3.4 and 6.6 s**.

The first form of that test counted notarizations, and showed no harm. That was wrong: a block that is notarized after its view has been skipped is not built on.

The harm is less than stallers do today, so the design may still be the best. But it was not played at 600, with large relay blocks, or by the search. Next, give every fifth view after hurried time-outs the full deadline, and measure again once certificates are small.

## The bridge

Its decisions now take the time as an argument and leave effects, and `engine/driver.rs` has the clock, the disk and the queues. That gains no speed. It lets a test show R10's order without an engine.
