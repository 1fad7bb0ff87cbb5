---
round: 3
summary: "A few slow machines, and a leader who fails as a burst begins, can explain why real tails were longer than simulated ones."
---

# Why the simulator's tail was too good

On 250 machines of 4 cores, 53d84b8 had a p99 that was 0.8 s above the simulator's, and 2 s above it with 150 validators
down. The medians were much closer. We changed one thing at a time in the simulator. Each row is one run of two bursts, unless
it says otherwise, so a difference under 0.2 s means little. Times are seconds.

## Healthy: a certificate waits for its slowest checkers

All simulated machines were equally fast, and real ones are not: on 64 machines, [the slowest got 15 to 30% as many
approvals into certificates as the mean](../../measurements/full-load-second-round.md). A collector calls only two more checkers than the 51 or so that it
needs, and replaces the late ones only after twice the time that the first half took. So three slow checkers set a block's wait.

| | p50 | p99 | approval, median |
|---|---|---|---|
| `full-healthy`, real | | 4.14 | 1.30 |
| equal hosts, three workers for checks | 2.93 | 3.21 | 0.82 |
| two workers, which is what the drill chooses there | 2.98 | 3.33 | 0.7 |
| and 16 of the 250 hosts take twice as long | 3.16 | 3.68 | 0.9 to 1.1 |
| `full-reference`, real | 5.05 | 5.54 | 1.48 |
| a machine for each validator | 4.51 | 4.55 | 1.08 |
| shared hosts, two workers (three bursts) | 4.54 | 5.10 | 0.6 to 1.0 |
| and 16 hosts take twice as long (two bursts) | 5.16 | 5.44 | 1.3 |

**The 16 hosts and their factor are a guess,** since we have no record of each real machine's speed. With a factor of three the
slowest blocks took 0.8 to 2.1 s longer than on equal hosts. So this shows that a few slow machines are enough to explain the gap, and
not that they caused it. For `full-healthy` 0.5 s is still unexplained. One real check points the same way: in a drill of 40 validators
on a busy machine, approval took 0.82 s against the simulator's 0.51, and 0.46 against 0.50 when checks cost next to nothing.

Where connections stay warm, the first burst is still cold, and sets the p99. The simulator had treated them as warm from birth.
With `--stay-warm` on equal hosts its four bursts took up to 4.46, 3.90, 3.57 and 3.48. Real machines gave a p99 of 4.27, and 3.6 to 4.0 later.

## With 150 down: the burst that meets the fault

In a drill the validators fail at the very instant at which a burst falls due. In the simulator they had failed seconds before,
so everybody already knew who was absent. A leader who has announced itself and then fails is still trusted, and its view lasts until
the deadline, 1.6 s beyond the block time. Each of the first four simulated rows below had exactly one such view.

| | p99 | the longest wait in the next burst | checks |
|---|---|---|---|
| `full-150-down`, real | 6.34 | | 78 |
| the fault meets the burst | 5.49 | 4.27 | 75 |
| the same, with a first time-out for chunks of 300 ms for 1,000 (one burst) | 5.49 | | |
| with 16 slow hosts | 5.55, and 6.89 at most | 5.05 | 78 |
| and with the real client's logic in the producers | 6.26 | 5.58 | 77 |
| slow hosts, and eight spare checkers for two | 7.71 | 6.26 | 89 |

Whether a failed leader is due in those seconds is luck. Another run, with the fault one burst later and `--stay-warm`, had none and gave 5.08.
We had guessed that checkers were waiting for absent holders of chunks, and then that more spare checkers would help. Both guesses were wrong.

## What changed

The simulator has `--slow-hosts`, `--stay-warm` and `--drill-clock`.
They are options, so the gate does not depend on a guess. The figures above come from a first form of them,
on the validator of 53d84b8. What is left for the system is the deadline of a leader who has failed, and the wait for the last few checkers.

With a machine for each validator the p99 is about a second too good. At a6616fb, this command came within 0.5 s of our 250 machines of 4 cores.
It plays two bursts, in three minutes and 11 GB.

    lattice-sim --quick --scenario scenarios/full-reference.toml --slow-start --scale 12 --duration-s 7 --drill-clock \
        --hosts 250 --cores 4 --checkers 2 --message-us 80 --slow-hosts 16
