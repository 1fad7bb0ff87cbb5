---
round: 1
topic: "Load"
summary: "A backer that is short of CPU throttles hand-ins."
since: "**Replaced** by [admission](admission.md)."
---

# Overload

The throttle described here has been replaced by [a budget on the relay chain](admission.md).

With a third of the CPU that it needed, a network of 600 [all but stopped](../../measurements/cpu-at-600.md). We wanted
it to refuse the surplus and finish what it takes. [protocol.md](argument-capacity.md#overload) has
the rule that followed it, and [experiments/overload](../../../experiments/overload) the runs.

Each row below is one run. **Other work used the same cores throughout**, so goodput varies a lot
between runs of one build. Nothing here was run with 600 validators.

## What goes wrong

`surge` offers 10 blocks a second for a minute to 120 validators on two cores, which finish about 3.
We looked for one thing that eats the CPU, and found none. In a harsher surge, with 150 validators,
checks had 19% of the profile, the log's and certificates' cryptography threads 20%, and the event
loops 60%, thinly spread.

The trouble is that spreading a block is only a part of its cost, and comes first. So blocks come in
several times faster than they can leave, relay blocks grow large and slow, and all blocks wait
together. The old back-off (`is_starved`) looked only at one backer's timers, which differ from
backer to backer, and a producer needs only two of ten to say yes.

## What we tried

| `surge`, until 150 s | saved | final | saved to final, p50 | longest |
|---|---|---|---|---|
| before (881c21d) | 554 | 199 | most never ended | |
| the same, again | 477 | 341 | 23.6 s | 80.5 s |
| the same, again | 497 | 333 | 23.8 s | 88.8 s |
| an allowance, turned on when the log has stood still for 4 s | 420 | 379 | 20.2 s | |
| that, with no extra backers and no covers for 6 s in a jam | 403 | 350 | 16.9 s | |
| without those, turned on when the log *lags* by 4.8 s | 327 | 297 | 15.1 s | 35.9 s |
| and one hand-in a chain for late workers (beside row 2) | 389 | 384 | 14.9 s | 49.3 s |
| as it is now (beside row 3) | 452 | 383 | 14.8 s | 34.5 s |

The gain is in how long an accepted block takes. Goodput is a little better at best. The drill still
fails `surge`, rightly: it counts from when a block was due, and the surplus waits with its producer.

- **Counting blocks, with Little's law.** Every validator sees every chunk go out, so all backers
  agree without a message. We did not build a limit for each chain alone: one block each is still a
  thousand blocks in a large network.
- **Our first allowance was simply the blocks finished in 16 s.** But overloaded blocks end in
  batches. A batch of 60 that had taken 30 s let 70 in. So each block now counts by its speed.
- **"The log stands still" came too late.** It limps rather than stops, and 110 blocks got in. With
  its lag, 60 to 100 do. Lag alone is what silent leaders cause, so our own timers must be late too.
- **Holding back the fan-out did not show.** A block had five backers and 4.6 chunk-lane messages for
  each receipt during one flood. Refusing further backers and delaying covers gave nothing beyond
  the noise, so we dropped both, and left the client alone.
- **A second collapse turned up in the simulator,** when we wrote the test. With slow workers, repeated
  hand-ins queued at the backers until nothing was saved at all. No chunk had gone out, so the throttle
  saw nothing. One waiting hand-in for each chain took the blocks saved in 125 s from 121 to 415.
- **Our first version could be held shut.** A liar could spread blocks of a few hostile chains that are
  never included, and so fill the allowance for good after any jam. A unit test showed it. Such chains
  now count only from inclusion.

## Other loads

These ran before that last fix.

| | before | after |
|---|---|---|
| `famine` (one core of four for 50 s): saved to final, p50 and longest | 24.3 s, 58.2 s | 9.1 s, 46.9 s; again 6.3 s, 46.8 s |
| the same: from due, longest | 72.7 s | 61.8 s; 62.3 s |
| `liars` on under 3 cores (it takes 6): final of 500 | 457 | 469 |
| the same: included to approved, p50 and p99 | 25.6 s, 79.7 s | 7.4 s, 47.9 s |
| 150 validators, 20 blocks a second, two cores: saved to final, p50 and longest | not comparable | 21.0 s, **65.1 s** |

`liars` **failed once**, with a p99 of 35 s against 30. We had started it through `play`, which lowers
the validators' priority, on a full machine, and the throttle was on for half of the run. Started
plainly it passed, with a p99 of 13.4 s on the 4.2 cores that it got, and the throttle came on once.
On the final code and a quieter machine it passed with 4.1 s, and the sampled validators refused nothing.

## Only for a shortage of CPU

At first, late blocks alone turned the throttle on. That [did harm at full load](../../measurements/full-load.md#a-step-back). Now a
validator's own timers must be 600 ms late too. The figures above are from before that. These are `six-hundred` for 36 s on 8
cores, a third of what it needs, one run each:

| | final | from due, p99 | saved to final, p50 and longest |
|---|---|---|---|
| no throttle (b4da4d0, dearer signatures) | 41 of 360 | never | |
| turned on by lateness | 357 of 360 | 106 s | 14 s, 45 s |
| only when starved (chosen) | 360 of 360 | 82 s | 29 s, **69 s** |

So the network no longer collapses, but with so little CPU it still breaks the 60 s promise.

We also blamed the throttle for the outside check's longest wait, which had gone from 4.8 to 8.2 s. That was wrong:
without it the wait was 8.6 s. After that outage the log is back in 2 s, and two gateways take 4 or 5 s more. Their
retries are up to 8 s apart by then, so we blamed those next.

That was only half of it. A gateway that is *refused* asks again within 2 s, and in an earlier record of that outage
new blocks were saved within 1.3 s of the log's return. The two late ones had been *accepted* just as the quorum went.
Their backers send the chunks again after waits that double without a limit, and the gateway, which sees three backers at
work, adds others only every 8 s. Now backers cover at once when the log moves after a gap of 4 s, if their wait has
grown that long. The gateway is unchanged. A cap on the wait would have sent more chunks into every jam.

| simulated, 7 validators (`sim/hand_ins`), no gateway: from the log's return to final | before | after |
|---|---|---|
| an outage of 9 s | 4.5 s | 1.0 s |
| an outage of 17 s | 12.9 s | 1.0 s |

## What is left

- The first five seconds of a surge get in, since they look like a healthy burst. At over ten times
  the capacity, that alone took more than 60 s.
- When the CPU hardly carries the idle log, the log still stops for 20 s at a time, with nothing new
  coming in. The profile is flat then too: timers, polls and sockets. We suspect that views time out
  until the time-outs have grown, but did not show it.
- Blocks still move in batches, about 20 s apart.
- The allowance counts blocks, not their cost.
- While it is on, a chain that finishes little may send little, so it is not quite fair.
