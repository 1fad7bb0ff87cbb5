---
round: 3
summary: "Each chain has a window, which a backer applies while it sees overload for itself."
---

# A window for each chain, applied by backers that see overload

**The problem.** The relay chain kept one budget for all work in flight. Forty slow chains could use it up, and honest blocks waited 94 s. Its size on a healthy
network was the founders' guess, so it did not bind when CPU was short. The budget is the loser, and commit 8e929c1 is its last form, with the new fetching.

`experiments/overload/short-of-cpu.toml` offers twice what the cores can carry. These are the simulated waits from acceptance, in seconds, for each seed that we ran.

| design | p50 | p99 | longest |
|---|---|---|---|
| the budget, at 53d84b8 | 29, 31, 48 | 56, 56, 75 | 65, 79, 97 |
| the budget, with the new fetching | 30 | 71 | 77 |
| 1. a window for each chain, always applied | 15, 17, 16 | 28, 33, 35 | 39, 45, 45 |
| 2. applied while own checks are behind, or relay blocks are slow | 33, 31, 36 | 76, 86, 70 | 107, 120, 111 |
| 3. the same, remembering slow relay blocks for a span | 24, 20, 24 | 51, 39, 62 | 82, 90, 64 |
| 4. the same, and opening by one block in each span | 22, 17, 22 | 44, 41, 44 | 73, 81, 51 |
| 5. while own checks are behind, or the event loop is 200 ms late | 18, 21, 21 | 39, 47, 40 | 55, 71, 76 |
| **6. the same, at 50 ms late** | 15, 17, 16 | 28, 33, 31 | 39, 45, 43 |
| 7. the same, and a starved backer repeats nothing | 15, 14, 16 | 29, 24, 27 | 40, 44, 38 |

**Why not the first?** It reads every slow approval as a queue. Liars can make approvals take over 10 s while every worker is idle. A chain of 3 s blocks then had a window
of one, and fell behind its producer by 62 s and more. It also slows a healthy network's first burst. So the window needs a sign of overload that liars cannot give cheaply, and
a backer's own lateness is one.

**Why not the seventh?** It is a little better, but a backer that stays starved would never repeat a lost message.

With costly checks (`slow-checks.toml`), the budget gave 12, 30 and 36 s. The second design, which acts as the sixth does there, gave 15 to 17, 29 to 35 and 32 to 40 s.

## Wrong guesses

- We deleted the measure of event-loop lag as needless, and expected slow relay blocks to show a shortage of CPU. They show it only after the harm is done, and not steadily. Whenever the sign went
  off, sixty producers handed in their backlogs at once. One comparison in the event loop brought the lag back.
- One late waking seemed sign enough. But a validator that has been paused wakes late once, and it then refused the blocks with which a healthy network
  catches up. An older test caught that. It now takes two within a span.
- We thought that a gentler opening would cure that. It only made it less bad.

On real processes, `six-hundred-overloaded` on 12 cores gave 37.3 s from acceptance, where 53d84b8 gave 41 and the aim is 30. The drill ran out of open files for its waiting producers, so it counts as not played.

**What is left.** Windows keep their proportions, so service is less even than under the budget: eight overloaded chains got 32, 26, 24 and five times 8 blocks. Lying backers ignore the window, so their chains can bring up to the relay chain's wider limit. The window counts blocks and not bytes, so a network that cannot check one
block of each chain in 60 s misses the promise.
