# A validator's memory over an hour

At 100 blocks a second, memory had not levelled after eight minutes. **We found no leak, and changed nothing. But we did not show that it levels at that rate:** our machine carried only 18 blocks a second.

`testing/promises/memory_cost.py 60 180`, once, with a release build. Four validators and ten gateways had four cores, which they shared with other work, at a load of 170 to 390. Blocks had 1 kB. The retention was 180 s, so from minute 7 as much expired as came.

| minute | 1 | 5 | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|---|---|
| final blocks, in thousands | 2 | 6 | 10 | 20 | 31 | 41 | 53 | 65 |
| a validator as shipped, MB | 45 | 58 | 68 | 73 | 81 | 89 | 91 | 94 |
| one whose allocator has one arena, and gives memory back | 36 | 43 | 43 | 49 | 52 | 52 | 55 | 56 |
| a gateway | 25 | 31 | 32 | 38 | 42 | 44 | 45 | 48 |

These are anonymous resident pages. We probed the other two validators, so their figures are left out. Open files stayed between 570 and 950, most of them the gateways' connections.

## What grows

**The heap is nearly level.** heaptrack followed one validator from minute 28. What it had allocated since, and still held, averaged 19.1, 20.8, 20.8, 22.1, 21.7, 22.0 and 22.2 MB in each five minutes. About 15 MB were the connections' buffers and tasks.
Between minutes 36 and 47, four things grew by over 0.1 MB: the cache of 2,048 bundles, the list of 16,384 blocks that were paid for, the caches of checked signatures, and the stores' index. Each has a bound.
The last 15 minutes brought 18,000 blocks and under 0.6 MB, so a leak would be under about 30 bytes a block. We did not profile the gateway.

**The rest is glibc's.** In minute 48 a validator had 88 MB, of which 39 were in use, in 70 arenas. Each keeps what its threads once needed. That slowed from 0.8 MB a minute to 0.25, and had not stopped.

| option | result |
|---|---|
| `malloc_trim`, called once | It gave back 20 MB, and 12 were taken again within a minute. Not worth locking every arena |
| One arena, and low thresholds | 38 MB less, as in the table. All threads then share one lock, and [low thresholds alone](churn.md) had cost 8% of CPU. We did not time it |

## With the usual retention it cannot level within an hour

The index has every chunk for a day and every proof for two, so it grows for two days. Here it had 100 to 160 bytes for each block of one retention, without any part that was allocated before the profile began. [An earlier run](churn.md) suggested 200 to 400.
At 100 blocks a second that is an estimated 1 to 4 GB, which the manual's worst case had left out. Nobody has run two days.

## What failed

`lattice drill` was our first load. On these cores it fell minutes behind the relay chain and opened 2,300 connections to each validator, so it measured itself.
