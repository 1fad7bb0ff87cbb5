# Among 600 validators on one machine, waking threads costs more than any computation but pairings

**The problem.** `six-hundred` must pass its 8 s, and should need only 20 cores. It had become [several times slower](../bugs/bug-356-six-hundred-is-slower.md).

All runs here were on an otherwise idle virtual machine of 32 AMD cores without AVX-512. That is slower than the one on which d7b9d78 gave 9 to 11 s: there it gave 13 to 26.
Runs are cut short, and a full machine varies much, so compare only rows that were played in turns. [`shares.py`](../../experiments/cpu-at-600/README.md) summed the profiles.

## Where it ends

**Both aims are missed.** These are 60 s of load, in turns. Every block became final.

| | p50, s | p99, s | cores | CPU-seconds that the host withheld |
|---|---|---|---|---|
| d7b9d78 | 17.2, 9.1, 7.7 | 34.1, 14.1, 10.4 | 28.8, 27.9, 28.7 | 252, 33, 5 |
| b1c51230, with all the changes below | 16.8, 9.1, 9.8 | 30.3, 13.9, 17.1 | 27.7, 30.4, 29.3 | 53, 3, 2 |

So the changes only pay for what the same round added, and in the quietest pair not even that. We did not profile b1c51230.
Summed approvals are probably the largest addition. In its slowest run each validator also sent 18 messages a second about expired proofs, which no healthy network needs.

## The roofline

Each validator has 53 ms of CPU a second. Blocks come whatever happens, and take a share A of that. Each relay block takes B more, and relay blocks come as fast as the rest allows.
A wait lasts about six of them. With A = 0.78 and B = 0.32 s, as we found them, the gap is B ÷ (0.97 − A) = 1.7 s. **So a tenth less CPU for blocks takes a third off the wait,** and the column of cores says nothing until the pace of 750 ms is reached.

| what cannot go, estimated from the profile | ms a second |
|---|---|
| the rules, and the erasure code | 5 |
| for each of 10 blocks: a signature, a header's check, a share of a sync, and both certificates | 13 |
| for each of 1.33 relay blocks: five pairing checks, four signatures, four syncs | 12 |
| 120 messages, at 40 µs for both ends | 5 |
| in all | 35, which is 21 cores |

So on this machine **20 cores are below the floor of this protocol.** A quarter of that floor is the intents and the summed approvals, which buy safety and room in relay blocks.

## The profile

These are thousandths of all 32 cores, for 18 s of one run each. The second has the starter and the probes below. Both are from before approvals were summed.

| | rules compiled ahead | then |
|---|---|---|
| pairings and signatures | 176 | 204 |
| starting workers | 65 | 14 |
| the workers themselves, of which the rules | 99, 59 | 117, 69 |
| sockets, and waiting for events and threads, in the kernel | 139 | 139 |
| the kernel's other work for the main runtime, probably mostly writes | 55 | 48 |

A validator sent 180 messages a second, and changed threads 340 times. An eighth of all time was in the kernel's locks and switches for waking a thread.

## Each change alone

| change | gain |
|---|---|
| [Workers are copies of a starter](../bugs/bug-356-six-hundred-is-slower.md) | 5% of all CPU |
| **In a crowd, threads wait their turn** (`SCHED_BATCH`) | p50 15.2 and 12.8 s → 8.0 and 7.9; p99 23.6 and 17.6 → 11.5 and 10.4; played in turns, for 36 s |
| The mesh probes only silent connections | up to 20 of a validator's 200 messages a second; counted, not timed |
| A view that is no slower than the last two is not late | announcements 9.4 → 3 and 5 a second, in different runs |
| Pauses do not use up the complete saved certificate | not measured |
| A backer's tick visits only the chains that it may back | that pass was 0.7% of all CPU; not measured afterwards |

**The crowd.** A woken thread usually takes the core of a running one. So each of a collector's 600 sends could interrupt it, and no receiver found two messages at once.
Slowness then made more work: with the change, chunks given out fell from 18 to 12 a second, where 10 are needed, and certificates from 10 to 5.
A validator with a machine of its own needs its votes to interrupt its checks, so this holds only from two validators for each core on. `mixed` is just at that, and took 15.1 cores for 16.0, with the same medians.

## What was not kept

- **The wrong guess** was that compiling ahead would end the regression. It left the p99 at 30 to 41 s.
- **Keeping freed memory.** With glibc's `mmap_threshold` at 32 MiB, `trim_threshold` at 128 MiB and `tcache_count` at 64, one run gave p50 10.1 and p99 15.0 s, between the two slow runs above. It took 7 MB more.
  But each thread's arena could then keep 64 MiB beyond the budgets. It is the next thing to try, with a limit on arenas.
- **Writing to a socket from the event loop** would spare about 35 of the 340 switches, but lose the merging of messages. It was not built.
- **The event loop on the runtime's thread** would spare more than half. But peers decide how busy it is, and it could starve the votes again.
- **A worker for several chains' native code** would need no starting. But a flaw in the compiler would then let one owner forge another's verdicts.

## `mixed` is missed too

Through gateways, for 48 s on b1c51230, the p99 was 2.77 (fast), 3.29 (heavy), 3.57 (standard) and 2.47 s (quiet), against 2.2, 3, 3 and 2.2. Two earlier runs of 36 s gave 2.6 and 2.8, 3.1 and 3.0, 3.3 and 3.6, and 2.4 and 2.5. The simulator, without gateways, gave 2.18, 2.67, 2.78 and 2.09 for 14 s.
The fast class's median is 1.92 s, and 1.65 simulated. The stages' medians are up to 0.09 s longer each, probably from the syncs and the waits for a core that the simulator leaves out.

| simulated, one seed | mean, ms | fast p99, s |
|---|---|---|
| as it is | 1,762 | 2.18 |
| a first window of 16 MiB and a queue of 200 ms | 1,756 | 2.18 |
| a pace of 50 ms | 1,765 | 2.29 |
| everybody collects the beacon | 1,622 | 2.02 |

The last row saves one hop, and seems to save three. Its messages probably keep connections warm in the model, where Linux also shrinks a window that is little used. So we did not keep it.
Votes from all to all would save seven hops, which is 0.35 s. Among 64 we estimate that at a seventh of a core each, which one machine cannot give. It would suit a small network of real machines.
