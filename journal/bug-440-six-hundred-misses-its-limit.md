# Bug 440: The drills `six-hundred` and `mixed` miss their limits

**Open.** Every block becomes final, and well within 60 s. But 600 validators fill a machine of 32 cores, so their relay blocks come at half their pace. In `mixed` each class is 0.3 to 0.6 s over its limit.

[The fourth round on CPU](cpu-fourth-round.md) has the runs, the floor and what to try next. No test shows it, since speed is measured only by drills.
