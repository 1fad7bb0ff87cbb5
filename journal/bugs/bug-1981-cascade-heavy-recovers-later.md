# Bug 1981: `cascade-heavy` recovers later than on 17f47d9e

**Open.** No answer was wrong. A comparison of drills found it, with one run of each commit on 32 quiet cores.

| | longest wait from acceptance, s | p99 until saved, s | final at 80, 90, 100, 110 and 120 s | recovery, against 30 s |
|---|---|---|---|---|
| 17f47d9e | 43.6 | 11.6 | 144, 189, 264, 301, 337 | kept |
| 57e10ceb | 39.9 | 30.8 | 150, 177, 227, 266, 322 | 35.5 s |

In the same comparison `fetch-storm` passed on both, with 7.5 and 9.0 s from acceptance.

**The likely cause,** which is not proven. The drill slows only the honest validators, so its liars see no overload and take every block. Producers used to get around the pace through them.
Since [bug 1320](bug-1320-lax-backers.md) they go by most of their backers, and so meet [bug 863](bug-863-a-backlog-that-stays.md): the pace takes a slow run for a queue.

**The attempt** is that bug's fix, which took its small copy from 40 to 34 s. With it the drill [recovered in 32.6 s](../measurements/the-pace-among-600.md), between two runs of 57e10ceb that took 39.8 and 31.1 s.

**The test** is that copy, `the_backlog_of_a_slow_spell_is_cleared_although_a_third_withhold_their_checks`, which is expected to fail.

## A second attempt, which failed

[A simulated copy with 202 validators](../../experiments/lax-backers/README.md) is much like the drill: it recovers in 33 s, and the p99 of its approvals is 32 s in both. Each figure is the recovery of one run, in seconds.

| try | `cascade-202`, seeds 8 and 1 | `slow-spell`, seeds 8, 1 and 2 |
|---|---|---|
| none | 33.3, 34.0 | 34.1, 39.1, 39.1 |
| no delay cuts a credit | 25.6, not run | 29.1, 37.1, 35.1 |
| surplus checks are not put off | 34.0, not run | |
| unless a backer is starved, credits come back 13 times as fast, or 3 times in `slow-spell` | 33.3, 31.2 | 35.1, 42.1, 43.1 |
| unless it is starved, a chain may always have two blocks open | | 34.1, 38.1, 37.1 |
| three | not run, 22.8 | 29.1, 36.1, 34.1 |

So in the larger copy the cut itself makes the miss. That fits the likely cause, since producers of 17f47d9e got around the cut.

The last row keeps the limit, also on the test's own seed. But it took `accepted_blocks_end_within_a_minute_with_too_little_link` to **111 s** from acceptance, so it was left out.
A backer cannot know that a shortage will pass, and the 60 s in a lasting one matter more than this recovery. The same floor only for chains whose runs are long was not tried.
