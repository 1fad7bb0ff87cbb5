# Bug 45: with too little CPU, accepted blocks wait for minutes

**Fixed in part.** In the simulator they now end within 60 s, but not within the scenario's 30. Neither drill has been played since.

**How it showed.** At 5a09828 `second-crash` recovered in 12.5 s against its 10, and `six-hundred-overloaded` took 37.3 s from acceptance against 30. Beside other work, accepted blocks waited 167 s.

**Who found it.** The review of commit 5a09828.

## Causes

- **The scheduler charged chains by the clock.** Checks run at a low priority, so a slice of 25 ms took over a second. Every chain then counted as slow, and each check went to the back after one slice.
  Of 23 checks begun for a block, 6 ended. Slow chains' checks are also no sign of overload.
- **An admission window is never under one block,** and one block of each chain was already too much. New blocks kept taking the CPU from older ones.

## The fix

- The scheduler measures what share of a core its workers get, and charges a slice's time multiplied by that (`scheduler/speed.rs`). With a core for each worker, nothing changes. A backer's limit on a run stays by the clock.
- While its workers get under a quarter of a core, a backer has a chain *rest* after a late approval (`backing/rests.rs`). [The protocol](../docs/protocol.md#admission) has the rule.

Each row is one simulated run of 31 validators on one and a half cores.

| variant | from acceptance, mean and longest (s) | final blocks |
|---|---|---|
| before | 39, 136 | 152 |
| the admission window always applied | 40, 136 | |
| a relay block only each second | 37, 113 | 233 |
| checks at the usual priority | 26, 74 | |
| only charging by CPU time | 42, 71 | 160 |
| only rests | 26, 68 | 211 |
| both | 21, 50 | 217 |
| the same on a later commit | 22, 56 | 212 |
| **both, as they landed** | 21, 50 | 217 |

## Tests

`accepted_blocks_end_within_a_minute_with_too_little_cpu` in `sim/late_scenarios` holds that run to 60 s and to fair service. Each fix also has a unit test.

## Cost

A chain may be refused for up to 60 s after a late approval, and for up to 15 s after the last late block has ended, even if the CPU is back. The refusals count as `hand_in_rest`.

## What is left

- `accepted_blocks_end_in_time_with_too_little_cpu` asks for 30 s, and is still expected to fail. All sixty chains' first blocks are accepted within 0.1 s, before anything shows the shortage, and they take about 50 s.
  Checks get 0.84 of the 1.5 cores, and those blocks need about 25 s of them with no waste. So 30 s would need a cold network to refuse a burst that a healthy one must take, or a cheaper relay chain.
  With less CPU still, that first burst breaks the 60 s too.
- `second-crash` has no fix. We did not find why [the old cure for thin links](../experiments/thin-links-and-layout/README.md) slowed it. We simulated it with 25 validators and no liars, with a machine each and on three shared cores.
  Neither the cure's changes to producers nor its rule for restarted validators moved the recovery by more than 0.3 s, of 20 and 25 s, and on shared cores its allowance for slow start did not either.
  With a machine each, the rule for restarted validators changed nothing at all; a block's age leaves out outages. The slower figures were never timed in turn with the others, so the machine may be the reason. Most of that cure has now landed, so play the drill.
