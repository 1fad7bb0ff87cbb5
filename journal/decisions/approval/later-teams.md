---
summary: "Under censors the tail was not saving, but later teams of collectors that took wasted time for a slow network. They now time their own calls."
---

# Later teams of collectors

**The problem.** In `worst`, 66 of 200 validators censor, stall as leaders, withhold chunks and never approve. Its p99 is its longest wait of 96, and the target is 10 s.
We expected censoring backers. But with seats, only 3 of the 288 blocks of three seeds took over 3 s to be saved, while 15 waited over 6 s for their approval.

Traces showed checks of 0.5 s, and rounds of calls that were 2 to 3.6 s apart. The first team had been hostile, and in one seed the second too. A collector waits in proportion to how long the first half of the approvals took, and a later team counted that from the draw.

**The cure.** A later team that calls at least eight at once times them. If half answer within the time of one check, it goes by that time. Among slow checkers that never happens, so they get no more calls.

| simulated p99 in s, and checks for a block | seed 9 | seed 10 | seed 11 |
|---|---|---|---|
| With seats | 12.28; 56.8 | 13.84; 57.7 | 7.08; 57.1 |
| and five collectors | 15.32; 56.9 | 14.08; 57.6 | 6.18; 58.7 |
| or a margin of 3 deviations | 12.27; 57.2 | 11.59; 58.6 | |
| or a fifth of the wait for no-shows | 12.29; 57.6 | 8.90; 58.1 | |
| A later build, without the cure | 12.29; 56.5 | 10.89; 58.9 | 9.14; 58.0 |
| **with it** | **9.49**; 56.7 | **10.39**; 58.9 | **9.14**; 58.0 |
| and [a margin that grows with each round](../../../experiments/later-margin/README.md) | 9.39; 57.0 | 11.90; 59.0 | 9.14; 57.9 |

Any change makes a seed another run, so only the pair with and without the cure is a comparison: those runs are equal until it first acts. In the policy's model, a team that joins after 4 s is done after 6.8 s on average, where it took 7.7.

**What stands in the way.** A hostile first team still costs 2 s, once in 27 draws. More collectors would cost every block messages, on machines whose CPU is the limit. A draw that needs the highest shown tickets waits for the ceiling.
A later team at which liars hold over half of the first tickets still waits for twice its age, which took 14 s in the model. **Censoring backers are not cured:** about one block in a hundred takes 3 to 6.3 s to be saved.
