---
topic: "Load"
summary: "Where the work goes past the load that the machines carry, why quick proofs stopped at it, and three cures that were not kept."
---

# Past the knee

**The problem.** At twice the load that they carried, 40 validators finalized 15% fewer blocks, and quick proofs stopped even at that load ([4047](../../bugs/bug-4047-less-work-past-the-knee.md)).

## Where the work went

The simulator showed no loss: 16 validators on 1.5 cores finalized about 120 blocks in 6 s at both 1.5 and 3 times that load. It has the validators and the producers' core, and no HTTP. So the loss had to be in what it lacks.

| suspect | what we counted, on 13 or 16 real validators | verdict |
|---|---|---|
| The library's polls | The API's threads took a fifth of all CPU, and the drill ran out of files. Every queued block asked its own questions, so they grew with the backlog | **The likeliest cause,** but its fix was not timed by itself. Only a chain's oldest blocks ask now |
| Surplus backers | 5.7 backings a block among 13 | **A wrong guess.** So small a network takes five on purpose, and they count as approvals. Among 16 it is 4.3 for each final block, which includes those of unfinished ones |
| Refused hand-ins | 2 to 16 for each final block, and the fewest in a shortage | Each is refused before its check. Left |
| Offers of saved blocks | No pairing among the API's largest items in the profile | Left |
| Later teams of collectors | Each validator tells one or two more for each block | They share messages. Left |

## The quick proof's guard

A validator whose event loop ran late cast no quick vote for 10 s. R24 and lapses never read that: they rest on the locks, and on a block being under 10 s old. **It only saved CPU,** and at the knee every loop runs late.

Simulated, 61 validators on 0.75 cores, one run each:

| a validator casts none | quick proofs that backers made for 48 blocks | the longest wait, s |
|---|---|---|
| when it is starved, as before | 0 | 34.3 |
| never | 89 | 30.9 |
| **when it would lead slowly:** it is short of CPU, and a block has awaited approval for 5 s | 94 | 31.6 |

Each block has two backers, so 96 is all. Runs of this host differ by 3 s by chance.
Before certificates were verified in batches, and with shortages switched off, having no guard cost 3.7 s there. So one stays for hosts that are far too small. It is [the slow lead's](surplus-checks-and-a-slow-lead.md#a-slow-lead) condition, which gives up time for CPU in the same way.

## On real processes, afterwards

Sixteen validators and 100 chains on four cores, with this round's cheaper signatures and fewer writes. Each drill ran for 25 to 36 s, and was stopped without waiting for its backlog. **Other drills shared those cores throughout,** so the validators got 2.5 to 3.6 of them, and these runs show only that nothing collapses.

| offered, blocks a second | final a second, in two runs | with a quick proof | the longest wait from acceptance, s | the worst chain, of the mean |
|---|---|---|---|---|
| 20, which is about the knee | 19.9, 13.7 | 100%, 78% | 2.8, 10.1 | 0.87, 0.64 |
| 25 | 13.4, 13.2 | 76%, 68% | 13.4, 13.4 | 0.76, 0.68 |
| 40 | 19.6, 20.1 | 20%, 36% | 20.7, 16.4 | 0.39, 0.57 |
| 80 | 19.8, 29.0 | 18%, 27% | 20.3, 17.8 | 0.48, 0.73 |

The worst chain twice had under half of a mean of five or six blocks.

**A dip just past the knee remains.** With the cores to themselves, one run each, 20, 25 and 30 a second gave 20.0, 18.7 and 19.1, with 100, 89 and 56% of quick proofs. The first left half a core idle, so the true knee is probably near 23. The other two began a shortage within 6 s. We suspect the checks' low priority, which is the last row below.

While the landing check ran at a higher priority, 25 and 100 a second gave 11.8 and 11.0, and a wait of 32.7 s. How soon the calm wait is back was not measured.

Simulated, three storms of `scenarios/granted` on half of their cores waited at most 4.8 s (`dispute-flood`), 9.7 (`cascade-heavy`) and 5.8 (`fetch-storm`) from acceptance. The last made 293 quick proofs, where 300 is all.
The small copies of `second-crash` and `thin-links` miss their limits as before: a recovery of 14.7 s against 14.5, and 410 of 572 blocks against 396.

## Not kept

| try | result |
|---|---|
| [A horizon of eight times a draw's delay,](../../../experiments/lax-backers/longer-horizon.patch) up to 24 s | For a host so slow that a block's way takes 12 s without any queue. With 24 s throughout, the longest waits from when due on four seeds went from 35, 30, 31 and 31 s to 33, 29, 32 and 28, and those from acceptance rose by 6 s |
| A slow lead throughout a shortage | One real run gave 16 blocks a second against 25, but other work shared its cores. No block had a quick proof |
| Checks at the usual priority | On a crowded host a check of 1 ms waits seconds for a core, while relay blocks come at the full pace. With the priority raised by hand, approval took 0.7 s and not 3.8, and half as many blocks again were backed. But no check was late, so no shortage began, and accepted blocks waited 31 s in a run of 30. One run each, on shared cores. **This is the next thing to try,** with a sign of overload that does not need late checks |
