---
topic: "Gateways"
summary: "A backer that has saved a block alone shows the certificate, and its producer adds three. Wider or earlier timers, and a second hand-in after 3 s, were tried and not kept."
---

# Backers who take a block and drop it

**The problem.** With a third censoring, a team of three lacks two honest backers once in four. The block then waited for a timer of up to 4 s, although its one honest backer had saved it after 1.4 s.

All runs are simulated: 200 validators, 66 censors, 100 ms, 500 Mbit/s, and one burst of 24 blocks of 5 MiB. Each chain meets its group for the first time, which is the worst case. Times are until the certificate, in seconds, for seeds 9, 10 and 11.

## Timers

Here censors mostly refuse openly, as the simulator's do.

| option | the longest | verdict |
|---|---|---|
| Two more when overdue, as before | 4.4, 4.6, 4.3 | |
| Four more | 4.4, 4.4, 4.4 | No gain |
| The whole group | 4.4, 4.5, 4.6 | No gain. The time goes before the timer, and not after it |
| Four more, after the usual time and not twice that | 3.1, 3.1, 3.2 | Every slow honest block would then get more copies |
| Four backers from the start | 2.1, 2.0, 1.9 | The best here, but every block pays a third more upload, and the p50 rose by 0.02 to 0.07 |

## Evidence

Here every censor sends heartbeats and does nothing else. We first let them run their validators, and no block was slow: two censors back each other, and hand their producer a good candidate.

| option | mean | p90 | the longest |
|---|---|---|---|
| Before | 2.4, 3.0, 1.6 | 4.3, 6.2, 4.3 | 7.5, 7.5, 4.3 |
| The lone backer says so, and two are added 0.4 s later | 2.0, 2.4, 1.4 | 3.1, 6.1, 3.0 | 6.2, 6.4, 3.2 |
| **Three are added** | 1.9, 2.3, 1.4 | 3.1, 3.2, 3.0 | 6.1, 6.4, 3.2 |
| Three, after 0.1 s | 1.7, 2.2, 1.3 | 2.7, 2.9, 2.8 | 6.2, 6.5, 2.9 |

The whole wait's longest fell from 9.9, 9.1 and 7.0 to 9.4, 8.3 and 5.2. The pause of 0.1 s was not kept, since real backers' runs differ by more than that.

The claim comes with the saved certificate, which the producer verifies. Without that, one liar could add three copies to each upload on a thin link.
With it, a liar can still do so to a block whose run takes 0.4 s longer than its saving. In two calm runs, one with runs of 1 s among 600, backers began 3.0 checks a block, as before.

**It is not cured** where all three backers lie, once in 27. Nobody speaks then, and the timer decides. That is the longest wait above.

## Handing a saved block in again after 3 s

The design expected 8.7 s from a block whose only candidate named a backer that had just been disabled. We built it, and played four seeds of a third attacking for 25 s. The waits were the same to the millisecond.
Offers find such a candidate already: two validators call it stale within a second or two, and the block is handed in at once.
And a block that waits for its chain's rate would be uploaded and spread a second time. So the 12 s stay, and [the patch](../../../experiments/censors/timers.patch) is kept.
