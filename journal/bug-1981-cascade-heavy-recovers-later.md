# Bug 1981: `cascade-heavy` recovers later than on 17f47d9e

**Open.** No answer was wrong. A comparison of drills found it, with one run of each commit on 32 quiet cores.

| | longest wait from acceptance, s | p99 until saved, s | final at 80, 90, 100, 110 and 120 s | recovery, against 30 s |
|---|---|---|---|---|
| 17f47d9e | 43.6 | 11.6 | 144, 189, 264, 301, 337 | kept |
| 57e10ceb | 39.9 | 30.8 | 150, 177, 227, 266, 322 | 35.5 s |

In the same comparison `fetch-storm` passed on both, with 7.5 and 9.0 s from acceptance.

**The likely cause,** which is not proven. The drill slows only the honest validators, so its liars see no overload and take every block. Producers used to get around the pace through them.
Since [bug 1320](bug-1320-lax-backers.md) they go by most of their backers, and so meet [bug 863](bug-863-a-backlog-that-stays.md): the pace takes a slow run for a queue.

**The attempt** is that bug's fix, which took its small copy from 40 to 34 s. The drill has not been played with it.

**The test** is that copy, `the_backlog_of_a_slow_spell_is_cleared_although_a_third_withhold_their_checks`, which is expected to fail.
