# Bug 440: The drill `six-hundred` sometimes misses its limit

**Open.** 600 validators fill a machine of 32 cores, so there is no margin. In [three whole runs](../measurements/hand-over-timings.md) the p99 was 6.8, 6.8 and 8.2 s, against a limit of 8. Every block was final within 10 s.
The bug stays open until three runs of three pass.
`six_hundred_keeps_its_limits_on_a_machine_that_it_fills`, in `sim/late_scenarios`, is expected to fail. It is only a likeness: 60 simulated validators, with a quarter less CPU each than the drill's. With as much, they kept the limit.

Two parts of it are fixed:

- `mixed` was 0.3 to 0.6 s over in each class. After [the fifth round on CPU](../measurements/cpu-fifth-round.md) it passed three whole runs of three, with as little as 0.03 s to spare. On 17f47d9e it passed two of three. The host withheld CPU in the third.
- [The first run on a fresh machine](../measurements/first-run.md) had a p99 of 19 s or more. The one such run since the fix gave 6.8 s.
