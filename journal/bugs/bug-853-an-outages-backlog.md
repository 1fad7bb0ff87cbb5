---
summary: "The drill `second-crash` misses its limit of 10 s on recovery."
---

# Bug 853: A crowded machine clears an outage's backlog slowly

**Open.** No answer was wrong. [Bug 45](bug-45-too-little-cpu.md#second-crash) has the earlier runs, which took 13 to 19 s on the 32 cores that the scenario asks for.

These are all the later runs, on Xeon threads. Each failed.

| code | threads | length | recovery (s) | longest wait (s) |
|---|---|---|---|---|
| d7b9d78 | 26, whose idle time builds could use | cut to 72 s | 33.5 | 41.6 |
| 754a8bc6, under a profiler | 26 of its own | cut to 72 s | 22.0 | 43.7 |
| 1cc2ade6 | 22, shared as in the first run | whole | 43.8 | 51.9 |

But for one block, d7b9d78 would have taken 23.8 s. So the two runs on 26 show neither a regression nor a gain. On 22 the usual load alone nearly fills the threads, so the last run cannot be compared with them.

## The profile

This is of the second run. The quorum is back at 56 s.

- **The backlog is 29 s of blocks,** about 180. The scenario has 4 s between its crashes, but the drill starts processes one after another, and needed over 5 s for the 178. So no relay block came then.
- **The last 75 started until 63 s,** in the middle of the checks. A start costs about 0.3 core-seconds, mostly for keys and handshakes.
- **The cores were full.** The honest validators alone used 336 core-seconds from 56 to 72 s, and had not finished. All 32 cores have only 320 in the 10 s.
- Of that work, 34% was BLS signatures, 19% the chains' rules, 14% the kernel, and 7% coding and hashing. A block had 54 checks, and 40 honest approvals in its certificate.

So no order of the work would meet the limit on this machine. It needs cheaper blocks, and no fix was tried.

## The refused requests

Holders also refused 15,000 requests to sign. We guessed that those were repeats beyond their senders' budgets. In the simulator, none is.

[The scenario](../../experiments/lax-backers/README.md), simulated with its 200 validators on 32 cores, has 41,434 refusals. Every one is by a holder that is still catching up.
Backers send a chunk as soon as its holder connects. A restarted holder's state is then some ticks old, so it takes the request's tick for a far-off one, and drops the chunk.

A trial kept those chunks until the holder had caught up. That spared all 110 rebuilds, but the longest wait went from 34.9 to 35.7 s, so it was left out.
That run keeps the 10 s either way. Real processes start more slowly, and were not measured.

## Later tries

The small copy below recovered in 14.2 s on a2351c27, and in 12.3 s with [the producer's new rules](bug-1320-lax-backers.md#the-producer-asks-for-room). Cutting no credit for two spans after an outage, and not one, changed nothing.

On 57e10ceb it took 11.1 s. None of [these tries](../decisions/capacity/runs-thrown-away.md) helped: three steeper orders of surplus checks gave 11.2 to 11.5 s, and keeping the backers' runs 11.9.
On top of that, no slow lead gave 12.1 s, fewer repeated chunks 12.0, and revealing the backers' tickets 13.7. The backlog is saved within 5 s, and then waits for its checks.

## The tests

They are in `sim/late_scenarios`: 31 validators, without a quorum for 29 s. `an_outages_backlog_is_cleared_in_time_on_a_crowded_host` misses the 10 s on five cores, and is expected to fail.
With a core for each validator the same run keeps the 10 s, and must pass.
