# Bug 281: A starved worker was stopped before it had run

**Fixed.** A slice was 25 ms by the clock. On a machine that is short of CPU, a worker can wait longer than that for a core, and was then stopped with nothing done.
Now a slice goes on until the worker has had 5 ms of CPU, or for a second.

**How it showed.** A starved drill of 100 validators had 622 workers, although most of its blocks take under 5 ms. Each worker took 1.2 MB.

**The gain is not shown.** We played the chains of `six-hundred` on 31 validators, three networks at once, at a load average of 200 to 500. All three missed the scenario's limits.

| | p50, s | p99, s |
|---|---|---|
| d7b9d78, release build | 23 | 57 |
| workers, debug build | 39 | 66 |
| the same with this fix | 40 | 63 |

`hostile-owners` also failed on that machine, twice each with d7b9d78 and with workers before this fix. With workers more of the hostile chains' own blocks never ended: 9 and 3, against 2 and 0.
With the fix, side by side, both failed again: 4 such blocks against 5, and an honest p99 of 11 s against 23.
Both drills have yet to be compared on a quiet machine.
