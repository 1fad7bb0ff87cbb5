# The simulator charges the event loop by counting, and plays large runs on many threads

[The manual](../../../docs/testing.md#the-simulator) says how to use it. Real times are from a machine with two or three busy threads for each core, unless it says otherwise.

## The problem

The simulator charged only for signatures, coding and rules. But with 1,400 blocks pending, passes over them took 70% of its real CPU time,
so a real validator would have drowned where the simulated one was idle. And it could not play `full-target`: a second of that load took about 50 s, and
its disks would have needed 175 GB.

## What the loop's work costs

| option | why not |
|---|---|
| Measure real time in each run | A seed would no longer replay. |
| The processor's counter of instructions | Our virtual machines have none, and hash maps make it vary. |
| A price for each step alone | It cannot show work that grows with the pending blocks. |
| Count every hash | A log line that hashes would change the run, so `--replay` would differ. |
| **Count visits, lookups and messages, and fit prices to real time** | Chosen. It sees only loops that are counted. |

[The experiment](../../../experiments/event-loop/README.md) gave these nanoseconds. The first two columns were taken before the disk below was rewritten.

| | `full-target`, 600 validators, scale 64 | the same with 100 | `mixed`, scale 1 | charged |
|---|---|---|---|---|
| a task's step | 10,015 | 16,452 | 3,377 | 10,000 |
| a message sent | 203 | 2,360 | 4,749 | 200 |
| one received | 2,138 | 653 | 1,940 | 2,100 |
| each real byte received | 3.2 | 2.4 | 0.17 | 0.2 |
| a visit to a block or chain | 129 | 88 | 989 | 130 |
| a lookup | 156 | 364 | 0 | 160 |
| a ticket's hash | 423 | 9 | 0 | 420 |
| variance explained | 89% | 68% | 14% | |

We took the best fit, but the byte from the run whose bundles were whole. Two runs with 7 and 16 validators and whole bundles explained under 10%, and were dropped.
The 700 ns for adding a key to a sum are an estimate from a profile.

**These prices are good to a factor of two or three.** We had guessed 15 ns for a visit. It is nine times that because it also stands for what the loop then does with the block,
and because 600 validators that take turns on a core find its caches cold. A real validator is probably quicker, and has several threads where the simulated one has one.

## Making it fit

The profile was flat: 29% the validators' stages, 13% applying relay blocks, 14% links, 13% disks and 8% signing. It mostly waited for memory.
We had planned to share applied relay blocks and to sign from tables, which could not have halved the time, and dropped both.

- **Threads.** A message takes 50 ms, so validators can run apart for a while. Sixteen runtimes play rounds of 2 ms, and one more plays the links, the producers and the checker between them.
  Only the order of wakings across threads could differ between runs, so those are queued.
- **Links** were then 70% of the one serial thread. Their queues now lie in one slab for each port, and events with a fixed delay need no sorting.
- **Disks.** Every validator stores the same relay blocks, and each file had two copies. Equal bytes now share their memory.
- **Scale.** A scaled bundle was fetched whole, counted as 128 KiB, and had its chunks' padding multiplied, so 12 was the largest true scale. All three now follow the scale, which is 64.
- Batches of Ed25519 signatures are remembered, the fingerprint is a checksum, and the program uses mimalloc.

Only the threads' gain was measured by itself: 6 s of `full-target` and the 21 s around them took 512 CPU-seconds, and 171 s by the clock.

## Where it stands

On `mixed`, the simulated loop is busy for 4.0% of the time. [Real processes](honest-drills.md) gave 3.4 to 4.1%, though their figure leaves out the relay chain's tasks.

`full-target --nearest` was played whole once, before the window was widened. All 4,500 blocks became final. The rules were interpreted, and 16 chains of half the size stood for the heavy class.

| | fast | heavy | standard | quiet |
|---|---|---|---|---|
| p99, s | 3.5 | 16.4 | 14.5 | 2.7 |
| limit | 2.5 | 7 | 5.5 | 2.5 |

The median loop was busy for 7.8% of the time, and relay blocks came every 258 ms.

It took 24 GB and 74 CPU-minutes, 11 of them on the serial thread. By the clock that was 51 minutes, on a machine with five busy threads for each core.
**The aim of 15 minutes is not shown.** With 17 free cores those CPU times would just give it. The next step is to run the links beside the shards, and not between their rounds.

The charge makes the run of [bug 45](../../bugs/bug-45-too-little-cpu.md) harder, since its loops share the 1.5 cores. It [now breaks the 60 s](../../bugs/bug-270-a-starved-burst.md).

The 3.9 for `work_ms` in that run is the mean ratio of our interpreter to compiled code over eight other programs. It was not measured on `work.wat`.
