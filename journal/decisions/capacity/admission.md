---
round: 2
topic: "Rebuilding the pipeline"
summary: "The relay chain keeps a budget for work in flight, and under overload chains take turns. It is **replaced** by [admission-window](admission-window.md)."
---

# Admission by a budget and by credit

[protocol.md](argument-capacity.md#overload) has the rule and its bound. Simulated figures are exact, and
come from the files in [experiments/overload](../../../experiments/overload). All are from before approvals
moved to collectors, unless it says otherwise.

## The problem

The [throttle](overload.md) came on only when a validator's own timers were late. It did nothing for slow
workers or thin links, it was no rule of the relay chain, so two lying backers could ignore it, and it had
three neighbours (`Backlog`, `Overdue` and "workers behind") that each bounded something else. On 8 cores an
accepted block still waited 69 s.

## The design that we did not build

The first design gave out *all* room as credit, reserved each chain's registered maximum for it, and had a chain
without credit post an `Ask` on the relay chain. A second reader broke it on paper. The budget followed the
offered load, so a healthy or cold network had no credit for half its chains. An outage collapsed the budget,
one batch of certificates inflated it, false disputes filled it, and anybody could replay an `Ask`.

We kept its core, that the budget is ten seconds of what was really approved, and changed the rest.

- **No `Ask`, and no new header field.** The relay chain does not know who is waiting, so it offers a turn to
  every chain in order, and stops counting a turn that is not used in half a span. The turn stays good, so an
  idle chain costs the others once, and finds its credit ready when it wakes. An `Ask` would cost a signature,
  a relay round, and a defence against replays. The price is that idle chains can all wake together, which
  adds one round to the wait. A healthy network has to take that burst anyway.
- **The budget falls only on evidence of a queue,** and otherwise grows to the genesis's value. So nothing can
  inflate it beyond that value, and idleness does not shrink it. No rule can both take every burst on a cold network
  at once and know that network's capacity. The founders have to state it.
- **Blocks that are accepted but not included** are not counted, but assumed: a block k ahead needs room for k
  blocks of every chain. The throttle counted chunks instead, which liars could fill and which no two
  validators saw alike.
- **Turns go by "served longest ago",** not by weight, so service is equal in blocks.
- **Fuel has no weight.** A producer could declare it, burn none to raise the budget, and then burn it all.
- **`Overdue` has no successor.** It kept a chain with stuck blocks from filling the network. Now such chains can
  fill the budget, but a chain whose own blocks are prompt does not need the budget.

## What the measurements changed

`lattice-sim --scenario experiments/overload/slow-checks.toml --checkers 1` offers about twice what 25 validators
can check. Five of its 60 chains have checks of over 500 ms. The first two rows have a block time of 250 ms, and count
only blocks that became final. The others have 500 ms.

| | accepted to final, p50 | longest | blocks a chain, mean and least |
|---|---|---|---|
| the throttle and its neighbours | 43.2 s | 92.5 s | 5.2, 0 |
| the budget | 9.9 s | 39.2 s | 6.1, 0 |
| the same, counting blocks that never ended | 9.4 s | **146.8 s** | 6.3, 0 |
| slow chains get half the slices | 11.5 s | 105.3 s | 6.0, 3 |
| and every chain's use is forgiven, busy or not | 12.2 s | 20.9 s | 6.9, 6 |
| or only that of chains which are passed over (chosen) | 12.3 s | 27.0 s | 6.2, 5 |

**Little's law bounds the mean, and the scheduler makes the tail.** We had assumed that work is done roughly in order.
But under overload some quick check is always waiting, so slow chains never ran, and a chain that had used its lead was passed
over for as long as fresh chains kept coming. Forgiving everybody measures best. We did not take it, because a chain that floods
an otherwise idle validator would then never get ahead, and so never be passed over for an honest one.

**In a small network the queue is at the backers.** We had hoped to delete "workers behind" without a successor. With 13
validators, blocks then waited 117 s, nearly all of it for a backer's worker, while the budget was empty. So a backer prices its
queue by each chain's last check. Our first version refused after the upload, and also took children of blocks that only one backer
had. Its longest wait with four validators was 102 s. Deciding before the upload, and counting a block's ancestors, brought it under 30 s.
This limit is a race between chains, not turns, so it is fair only on average. In `many-chains.toml` (300 chains, 7 validators, four times
the capacity) the p99 is 21 s and the longest 48 s, and a chain gets 2.2 blocks on average and at least 1.

**Steady time hid a shortage of CPU.** We first timed everything in steady time, which counts at most the block time and 750 ms of any
gap. `six-hundred` on 12 cores of a quiet machine then made a relay block every 3.6 s. A block needs two or three of them
whatever the load, so in steady time it was hardly late, and the budget in real time was twice what we meant. From saving to the proof,
the stages' medians added up to 22 s. Chains were served fairly (9.2 blocks, at least 7). But 1% of the blocks waited 32 s or more for inclusion,
we think because the budget fell after their backers had accepted them. Both are mended: a long gap counts if the one before it was long too, and
the relay chain honours the earlier budget for a span.

## Where it stands

These are from da937af, with collectors.

| simulated | accepted to final, p50 | p99 | longest | blocks a chain, mean and least | refusals |
|---|---|---|---|---|---|
| `slow-checks` | 12.4 s | 29.4 s | 36.2 s | 5.3, 4 | many |
| `many-chains` | 16.3 s | 35.3 s | 40.8 s | 1.9, **0** | many |
| `false-disputes` | 5.2 s | 8.4 s | 12.2 s | 10.4, 10 | none |
| `narrow-links` (60 validators, 19 s, 250 ms) | 2.4 s | 2.7 s | 2.9 s | | none |

With checks of 850 ms, `false-disputes` gives the same figures with the budget switched off (p99 10.4 s). It has 14 disputes,
so it does not show that `full-third-malicious` is unharmed. That has not been run.

**`six-hundred` on 12 cores misses its target of 30 s, and breaks the 60 s.** Each row is one run on a quiet machine, with
the producers on the same cores: `SAME_PRIORITY=1 experiments/overload/play target/release/lattice 0-11 scenarios/six-hundred.toml`.

| | final of 1,200 | accepted, p99 and longest | blocks a chain, mean and least | checks a block | relay blocks in 120 s |
|---|---|---|---|---|---|
| steady time, claims | 936 | not measured | 9.2, 7 | 72 | 33 |
| as it is now, collectors | 793 | 58.9 s, **70.5 s** | 7.4, 6 | 116 | 32 |

The first run's report called a block that was on its way at the end "for ever", which any lasting overload gives. It now counts its age.

Service is fair, and the p99 wait for inclusion fell from 32 s to 13 s. But we expected that taking fewer blocks would let the relay chain
speed up, and it did not: a relay block still took 3.75 s. A block waits for about five of them, and the stages' medians from saving to the proof
add up to 21 s. The longest waits are for the beacon (p99 27 s) and the approvals (23 s). The two rows differ in approval, leaders and
fetching too, so we cannot say what the change of clock did by itself.

We have no profile and no timeline of this run, so what follows are guesses, in the order in which we would test them.

- The longest waits may all be from the first 20 s, when the budget was still the genesis's, which is about 50 times what these cores approve
  in a span. `play` prints the waits by time of acceptance. A lower `most_mib` would show it.
- Collectors may take slow checkers for no-shows, since checks rose to 116 a block. That work grows with the delay, whatever is admitted.
- Waiting producers ask three backers twice a second, on the same cores.
