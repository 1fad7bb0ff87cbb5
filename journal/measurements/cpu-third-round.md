# Events look only at their own blocks, and 20 cores for 600 validators is missed

**The problem.** `six-hundred` took 28 cores and a p99 of 11 s. The aims were 20 and 8. **Neither is met.** The changes below remove about 3% of a validator's CPU.

The profiles are of that scenario's chains among 60 validators, for 18 s, with call graphs from 30 processes. Each is one run on a busy machine, and most of the rules' own time is outside them.
In so small a network each validator backs and checks far more than among 600. 5a09828 was not profiled.

| change | share of samples, before | after |
|---|---|---|
| Pending blocks have indexes, and a verdict, call, beacon or ticket looks only at its own blocks | 2.0% | 1.1% |
| The record of votes is compared with what was written, and not judged anew, each second | 0.7% | 0.0% |
| Idle repair passes over all chains once a second, and not ten times | 0.7% | 0.1% |
| A backer tries a chain's last place first, to see whether any is closed | 0.9% | 0.4% |
| A backer draws its group once, and not once for each validator (ten times the gain among 600) | 0.10% | 0.03% |

`approval/scaling.rs` counts a block's work among 4 and among 120 chains. It found a pass that we had forgotten, in ending disputes.
**Some passes remain.** Each relay block copies and hashes the map of pending blocks, and ages every ticket. A busy backer visits every chain at each tick, and a starved one every pending block.

**The wrong guess** was that the last round's fixes had left a few large items. The profile is flat. Pairings are 16%, of which the sum of saved certificates is 7 points and intents 3.
The mesh is 12%, waking threads about 7%, and writes to the disk 5%. A third less needs fewer pairings and wakings for each relay block, which is a change of design.

**The whole network gave no comparison.** We played `six-hundred` with 60 s of load three times before and after, on 32 cores, and allowed each run 160 s.
Five runs passed that limit, among them all three after the change. The host withheld 129 to 1,923 CPU-seconds a run.
The one that ended, from before the change, had a p99 of 35.6 s on 27.9 cores. That is far worse than d7b9d78's 11 s, and we do not know whether the host or this round's fixes are the cause.
