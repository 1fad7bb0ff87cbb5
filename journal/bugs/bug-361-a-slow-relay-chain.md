# Bug 361: credits came back before a slow relay chain could show what they let in

**Fixed.** It was never released.

**How it showed.** In `experiments/overload/short-of-cpu.toml`, accepted blocks waited 66 to 84 s, by the commit. Under admission windows it was 43 s.

**The cause.** The relay chain is what is starved there, so a block takes 8 s or more from its acceptance to its inclusion, and a backer's pace sees only included blocks.
Once a batch had ended, the delay fell by the backer's own clock, and the credits were whole before the first new blocks showed. Relay blocks then came up to 25 s apart.
We had also dropped the old clock's extra weight for lasting gaps, in the belief that a low rate of approvals would cover it.

**The fix.** The delay falls, and rests pass, by 1.25 s for each relay block at most. Three long gaps in a row weigh more again. The two were not measured apart.

| one run each | from acceptance: mean, p99, longest (s) | final of 720 |
|---|---|---|
| admission windows and rests | 19.7, 35.7, 42.5 | 539 |
| the pace by the backer's clock | 47.2, 65.1, 65.9 | 293 |
| that, with a prompt delay of 3 s | 47.1, 64.4, 65.3 | 469 |
| **by relay blocks** | 17.7, 32.6, 49.0 | 482 |
| the same, on seed 1 | 18.5, 36.0, 45.2 | 496 |
| the same, with a prompt delay of 4 s | 15.4, 32.8, 40.7 | 455 |

A tenth fewer blocks end than under the windows. The commits also differ in their certificates and their queue of checks.

**The test** is `credits_come_back_no_faster_than_relay_blocks_can_show_what_they_let_in`.
