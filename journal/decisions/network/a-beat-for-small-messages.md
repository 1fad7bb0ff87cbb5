---
summary: "A busy validator writes small messages and shares its syncs once in 25 ms. Among 16 that spared 30% of the writes and 15% of the syncs. Among 500 it spared no write, so large networks have none."
---

# A beat for small messages and syncs

**The problem.** Among 40 validators a small block took each 12.5 messages, in 11.2 writes. [With their reads and wakings](../../measurements/a-small-blocks-system-calls.md) those were about 11% of all CPU, and syncs 4% more.
A connection writes whatever is queued when it wakes, and that was nearly always one message, even on a full machine.

## What was built

- **While a validator sends over 600 of the pipeline's messages a second, each connection writes them once in a beat of 25 ms.** The first in a beat goes at once. One timer serves all connections, and a message that waits wakes no thread.
- **The relay chain's two lanes never wait,** nor do 12 KiB, a message that is under way, a grant or a ping. Each takes along whatever is waiting.
- **After a sync that writers have shared or waited for, the next comes 25 ms later.** That holds for chunks, verdicts and quick votes. Whoever writes alone never waits, so a loop of single writes is as fast as before.

Both are off from 200 validators on, and below 16. Below 16 a block takes few messages, and one exchange, such as a repair, could be all that keeps the beat on and would then be paced by it.
The simulator has neither, since it has no sockets and its syncs cost no CPU.

No rule changes: a message or a vote only leaves up to 25 ms later. Liars can keep an honest validator's beat on by asking it much, and that is all that it then costs.

## What it gained

One run each, in this order, on twelve cores of which compilers took about four. So the waits say little, and the counts more. Writes, syncs and CPU are for each block and validator.

| | writes | syncs | CPU, ms | p50, p99, s |
|---|---|---|---|---|
| 16 validators, 75 blocks a second, before | 9.7 | 1.47 | 6.41 | 4.03, 7.21 |
| with this stage's other changes | 9.4 | 1.43 | 6.14 | 4.08, 7.16 |
| **and with the beat** | **6.8** | **1.21** | **5.99** | **2.98, 5.11** |
| 40 validators, 150 blocks at once, before | 15.1 | 1.58 | 5.78 | 4.60, 5.54 |
| **with the beat** | **13.3** | **1.35** | **5.12** | **4.48, 5.19** |
| without it, while compilers took two thirds of the cores | 17.2 | 1.43 | 5.97 | 8.68, 62.9 |
| without it, half an hour later | 13.8 | 1.42 | 5.65 | 4.96, 5.62 |
| **with it, then** | **14.2** | **1.46** | **5.64** | **4.41, 5.18** |

**So it gains under a steady load, and nothing that we could show in a burst.** One run broke the 60 s. The next one, with the beat and checks at niceness 3, was at height 7 after 26 s and was stopped. We blame the machine for both, since the repeats passed.
We did not separate the messages' gain from the syncs'.

**[Among 500](../../measurements/version-5-on-500-machines.md#the-second-table) it spared no write,** since a validator there sends each peer three messages a second. It spared a fifth to a third of the flushes and no CPU, and both p99s were 0.1 to 0.2 s longer with it, in one run each.
So we took it out of large networks. The limit of 200 is where other rules of a large network begin. No size between 40 and 500 was measured.

## Not built

| option | why not |
|---|---|
| Pace the event loop | Every message would wait, also the only one for its peer |
| Only put off the waking of a connection | It also writes when it has read, so two peers would keep each other writing |
| A limit on each connection's writes | Among four calm validators the relay chain alone would reach it |
| Holders answer two backers, and only one backer asks for quick votes | [Calculated before:](threads-on-small-machines.md#fewer-votes-not-built) 11% of the messages, for 0.12 s |
