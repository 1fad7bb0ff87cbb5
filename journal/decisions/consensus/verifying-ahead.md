# Leaders verify ahead, and collectors begin at different peers

**The problem.** On 500 real machines, relay blocks came every 0.32 s at 10 blocks a second, and every 0.78 s at 71. A view waits for its leader to verify every entry, and then for the voters to do it again.

**The profile** was of 16 real validators at 33 small blocks a second, on a crowded machine. The workers that verify and sum had 12% of all samples, or 1.4 ms for each block and validator. The kernel had 19%.
No function but the field arithmetic of signatures had over about 2%. So there was little work to remove, and we moved some off the path instead.

| change | gain, simulated on [rented machines](../../measurements/what-the-simulator-flatters.md) | cost |
|---|---|---|
| The next two leaders always rehearse their block, as they did only in a hurry | 22 ms of the mean at 71 blocks a second among 200. In one burst among 500, 287 ms | Two validators build up to ten spare blocks a second |
| A voter skips the saved certificates that it has verified before | Not measured alone. It spares those two leaders and the backers | 10 lines |
| A broadcast begins after its sender's index, and intents are unpacked once | Together, nothing of that burst's mean and 52 ms of its p99, which is within chance. Calculated, 7 ms each in a collector's round | 20 lines |

**Each figure is one seed,** and a burst's wait moves by 0.3 s with where it meets the views. So the 287 ms are partly luck.
With small blocks among 500, the stages from saving to the draw fell from 1235 to 989 ms, by these changes and [settled states](settled-states.md) together.

| tried on those small blocks | mean, ms | p99 |
|---|---|---|
| As built | 1664 | 2039 |
| Four vote collectors, and six for the beacon | 1675 | 2073 |
| Six and eight | 1697 | 2138 |
| No relay block sent directly | 1697 | 2057 |
| At least 250 ms between relay blocks | 1743 | 2057 |

**Our wrong guess** was that more collectors would shorten a round. Each still reads a quorum's votes.

**One slow test failed on the way.** With these changes on an earlier commit, backers in `on_slower_machines_every_chain_is_served_in_time_and_is_free_soon_after` refused blocks for 16 s, where it allows 15.
It passes on the merged code, with no change for its sake. We did not find the cause, so it has little room.

**Not built.** Voters could verify a relay block on two threads, for a calculated 5 to 20 ms. Sending entries to all voters ahead would cost 600 messages for each.
Syncs were shared already: each store's writer takes whatever has queued up, and a block's sync runs beside its vote's.
