---
round: 1
topic: "Load"
summary: "After an attack, the checks that a certificate will need go first. It did not save the 60 s promise."
since: "Its forecast is **replaced** by [collectors](../approval/collectors.md)."
---

# The backlog after an attack

## The problem

On 64 slow machines, `full-third-malicious` [broke the 60 s promise](../../measurements/full-load.md#a-step-back). The false disputes left
a backlog of 43 s, and it never cleared, because with a third not answering the checks took all the capacity. We had
no more time on those machines, so we needed the failure on one.

[`experiments/crowd/attack.toml`](../../../experiments/crowd) is the same attack on 600 validators and 60 chains, for 96 s.
Bundles are tiny, and a check *sleeps* for about 300 ms, so the network gets through about 1,000 a second, against
1,200 on the slow machines. It shows the same shape: a jump to 30 s or more, and then a plateau. It has no delay and no
large bundles. And 600 processes starve each other's log far more than on 64 machines, which makes runs noisy.
**It can compare two builds. It cannot say that `full-third-malicious` passes.**

## Where the checks went

We counted the checks that 46 honest validators finished. With 401 answering, a certificate takes about 92 and a
dispute 201 (calculated).

- **Disputes wasted little:** 213 checks each. We had guessed 300, from the later waves.
- **Other blocks took about 109.** An approval needs a second or two to show on the log. Meanwhile validators with a queue
  went on to tickets that the certificate did not need.
- **Queued claims went quiet.** Levels rose to 220 claims, and honest validators were noted as quiet.

## What we tried

One run each, on 32 cores. Compilers ran beside most of them, so differences of under 5 s mean little. *Finished* is
the checks that one honest validator finished.

| | p50 | p99 | longest | finished |
|---|---|---|---|---|
| before (124428d), checks a fifth slower | 27.8, 32.9 | 44.2, 54.2 | 47.1, 58.0 | 302 |
| tickets above the *forecast* go last (a draft that is not in the history), as slow | 30.0 | 44.9 | 49.5 | 273 |
| and they are never noted as quiet | 29.2 | 45.3 | 47.8 | 273 |
| and the quiet time grows to 22 s, not 15 | 27.1 | 38.0 | 39.5 | 257 |
| that, with 0.3 s for a spare tranche, not 1 s | 24.5 | 34.4 | 42.9 | 266 |
| 0.5 s and 18 s, and stalled waves move up (30030bc) | 24.4 | 38.0 | 41.6 | 273 |
| row 4, with a lower `need` once liars are disabled | 11.2 | 29.2 | 29.3 | 194 |

We kept the forecast, with 0.5 s and 18 s. Both have a price. With 22 s, three runs of `cascade-heavy` (two of them cut short) had a p99 of 28
to 30 s against 26 before, whatever a spare tranche cost. We hoped that 18 would win that back, but it gave 28.2.

Then old and new ran three times in turn, on an idle AMD EPYC whose 32 cores this scenario overloads:

| | p99 | longest |
|---|---|---|
| before (124428d) | 72.4, 50.5, 57.1 | **77.6**, 55.1, **62.1** |
| now (fa6d848) | 50.0, 46.2, 58.3 | **60.1**, 46.8, **60.8** |

**So the gain is about a tenth of the checks, and the 60 s promise still breaks there, in two runs of three.** The
ranges overlap, and the old code's two bad runs waited longest for their host's CPUs. In the last of them one validator
also exited with an error while the network started. Our command cut the message off, and we have not seen it again.

On 24 cores of the first machine the longest wait was 61 s. A profile of that storm is flat: the machine has no idle
time, no function takes 5%, and the checks have 15%.

## A lower `need` for the disabled, and why we left it out

Whoever is disabled is faulty, and can no longer approve. So a certificate could be sized for a third of the *others*,
counted at the block's inclusion. With at most `faulty` malicious, the 2⁻³⁰ still holds, by a wide margin. It is the
only thing we found that clears the backlog quickly: blocks were back at 60 checks, and the median wait at 4.5 s, a
minute after the attack began.

But it makes safety rest on a lesser promise. If a bug ever got honest validators disabled, it would lower the bar for
the real attackers, and today it does not. R9 says that no number changes, and soundness is not to be traded for speed.
Nor does it help against liars who only stay silent, or with the storm itself: in its one run on 24 cores the log made
three blocks in 40 s, and the longest wait was 85 s. It is kept as `discount.patch`.

## Wrong guesses

- **Later waves should queue with the approvals.** It saved four checks a dispute. Then a second reader showed that a
  flood of old disputes could take both shares that way. Undone in 8c9c397.
- **The oldest disputes last so long because their first wave fell short.** Moving their waves up changed nothing. More
  likely they have their certificates, and the design puts disputes without one first. That is what brings a real
  dispute to the front, so we left it.
- **The throttle's reach makes the tail.** An equal share for each chain gave 64 s against 61 on 24 cores, one run each,
  where few blocks were held back at all. It is untested where the throttle matters, and kept as `equal-share.patch`.

## Found on the way

Each claim had its own quiet time. So liars who claimed one after another could put off a raise for as long as they had
tickets. All of a step's claims now have one last deadline, and the test `relay/escalation` held it, until collectors replaced both.

## What is left

- Checks are within about 5% of what R6 and R7 ask for. An attack at full load needs capacity for some 1,000 checks a
  second, and the more there is beyond that, the sooner the backlog clears.
- A starved log can stall for 12 s a block in the storm. We suspect 2 MB blocks, mostly claims, that time out and are
  made again. Multiproofs for claims, and smaller blocks after a failed view, are not tried.
- Under a backlog, chains drift up to 12 s apart, since the log does not know which is furthest behind.
