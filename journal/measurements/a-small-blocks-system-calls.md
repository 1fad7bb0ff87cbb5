---
summary: "What a small block costs among 40 validators in writes, syncs, requests and workers. No cause is over a ninth of the CPU, and two ways to spare workers' starts were dropped."
---

# A small block's system calls

38ec8e39 with 40 validators, and 300 chains of 2 to 20 kB at 40 blocks a second, on about nine cores that this filled. It is one run, sampled for 15 s. The profiler makes a fork dearer than it is.

| | for each block and validator | share of all CPU |
|---|---|---|
| BLS | | 33% |
| Writes to sockets, with their reads, wakings and the drill's links | 11.2 | about 11% |
| The event loop, without BLS | | 12% |
| Starting and ending workers | 0.43 | 9.6% |
| The rules | 0.43 | 7.3% |
| The HTTP threads | not counted | 8.8% |
| The drill's producers and audit | | 8.3% |
| Syncs, without the kernel's own threads | 1.2, and 1.9 if all proofs are quick | 4% |
| The allocator, within the above | | 3.7% |

The 12.5 messages are 3.3 holders' votes, 1.7 approvals, 1.5 of the engine, 1.3 backings, 1.2 chunks, 0.9 for fetches, 0.9 for quick proofs, 0.7 assignments, and others.

**The wrong guess** was that small bundles are fetched from many holders. They already come whole from one backer.

The profile is flat, so no change here can double the knee. What mattered more is that requests [grew with the backlog](../bugs/bug-4680-a-backlog-multiplied-the-polls.md) and [with the number of chains](../bugs/bug-4045-many-chains-lock-the-loop.md).
[A beat](../decisions/network/a-beat-for-small-messages.md) spares some writes and syncs.

## Workers

A worker serves one chain, and eight are kept. So with hundreds of chains every run has a new one. That is about 0.8 ms: 0.15 for the copy, 0.13 for the filter of system calls, 0.15 for page faults, 0.08 for unmapping the module's memory, and many smaller parts.

| option | |
|---|---|
| The starter makes the engine, and a check asks the starter itself | **Built.** The engine alone took 8% off the CPU of `sandbox/examples/start_bench.rs`, in each of two pairs of runs. A run then takes about 1.2 ms in a new worker, and 0.11 in one that is kept |
| Keep a worker for each chain | With 300 kept, a drill reported a fifth less CPU. That was mostly false: it reads each live process's time in whole hundredths of a second. In a noisy run among eight, the CPU of all processes together did not fall. By the benchmark it could spare a tenth among 40, which is the largest gain that is left here. But it would take 12,000 processes among 40 validators on one host, and gain nothing among 500, where a quiet chain comes by once in 100 s |
| Inherit the starter's filter | The filter would have to allow the starter's own calls, such as `clone`. A secret argument could keep them from workers, but only if every copy of it were wiped. That risks the sandbox for 1% |

## Threads that gave their cores away

The pools for signatures and checks took their jobs from a channel, whose receiver calls `sched_yield` several times before it sleeps. At 6 blocks a second that was 7.8 calls for each block and validator.
On a busy machine a thread that has yielded waits for many time slices, no job can wake it, and it held the lock that its pool's other threads needed. They now sleep on a condition variable. Among eight validators the calls fell from 34,500 to 2,000, and all switches of context by a tenth. That build also had other changes, so the gain in time is not known.
