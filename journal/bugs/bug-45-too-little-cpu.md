# Bug 45: with too little CPU, accepted blocks wait for minutes

**Fixed in part.** Accepted blocks no longer wait for minutes. But `six-hundred-overloaded` misses its 30 s, with [31.5 and 38.5 s in its last runs](../measurements/the-pace-among-600.md). The miss of `second-crash` is now [bug 853](bug-853-an-outages-backlog.md).

**How it showed.** At 5a09828 `second-crash` recovered in 12.5 s against its 10, and `six-hundred-overloaded` took 37.3 s from acceptance against 30. Beside other work, accepted blocks waited 167 s.

**Who found it.** The review of commit 5a09828.

On 11 cores, where it asks for 32, `hostile-leaders` [broke the 60 s too](../../experiments/final-runs/README.md). It used only six of them on average, and the drill had fitted a block time of 549 ms to them, against 188 on 32. Which of the two caused it was not examined.

## Causes

- **The scheduler charged chains by the clock.** Checks run at a low priority, so a slice of 25 ms took over a second. Every chain then counted as slow, and each check went to the back after one slice.
  Of 23 checks begun for a block, 6 ended. Slow chains' checks are also no sign of overload.
- **An admission window is never under one block,** and one block of each chain was already too much. New blocks kept taking the CPU from older ones.

## The fix

- The scheduler measures what share of a core its workers get, and charges a slice's time multiplied by that (`scheduler/speed.rs`). With a core for each worker, nothing changes. A backer's limit on a run stays by the clock.
- While its workers get under a quarter of a core, a backer has a chain *rest* after a late approval (`backing/rests.rs`). [The protocol](../decisions/capacity/argument-capacity.md#overload) has the rule.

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
- Both drills, as follows.

## `six-hundred-overloaded`

We played it once, at d751eaf, on 12 cores of a virtual machine whose other 20 were busy, with the disks in memory. Accepted blocks waited up to **182 s**, and two chains or more got under half the mean service.
The drill also ran out of open files, so its verdict was "not played".

The relay chain itself was starved. It made 26 blocks in the 120 s, mostly 2 to 5 s apart and up to 14 s, and the median block waited 15 s for its beacon and 3 s for its approval.
Only 16 hand-ins were refused for a rest. A rest goes by the time since the beacon, without the relay chain's gaps, so it hardly sees this kind of delay. The small simulated run does not have it.

### The second attempt

Its waits from acceptance [may be too low](../reviews/changed-tests.md#the-second-reading-of-the-changes-since-ffa1c23).

These are all its runs, each on 12 cores of a machine whose other 20 were busy, with the disks in memory. Those cores did about 55,000 of the toy chain's rounds a millisecond, where our earlier machines did 135,000 to 188,000.
The trial runs skipped the audit's rebuilds to save time. [Their switches](../../experiments/starved-relay-chain/README.md) are kept.

| code | from acceptance, p99 and longest (s) | final of 1,200 | service, least and mean |
|---|---|---|---|
| ffa1c23, stopped after 115 s once the counters had shown the cause | | 105 by then | |
| the fix of bug 164 | 64.9, 78.2 | 508 | 0, 4.3 |
| that, late ticks, rests by the admission clock alone, and two rules that were dropped | 58.6, 68.9 (reported as 158.7) | 296 | 1, 2.9 |
| bugs 164 and 165, late ticks, and rests by both clocks | 37.0, 44.9 | 476 | 2, 4.2 |
| **the same as it landed,** with the whole audit | 39.1, 44.3 | 494 | 2, 4.7 |

It found four causes. The runs do not show what each of the last three gives alone.

1. **Questions about the height** were over half of all messages: [bug 164](bug-164-questions-starve-the-relay-chain.md).
2. **Polls for refused blocks** were over a third of what was left: [bug 165](bug-165-polls-for-refused-blocks.md).
3. **Some backers did not see the overload.** An event loop counted as late only if two of its wakings were 150 ms apart, but under load some message always wakes it. One such backer is enough, since the others then join it.
   So 114 blocks were accepted in the first 30 s, where the windows allow about 60. Now the time between two ticks counts, and it was 66 to 106.
   The higher figures came in faster runs, whose first blocks had been approved by then.
   The test is `a_backer_whose_ticks_are_late_holds_a_chain_to_its_window_although_requests_keep_waking_it`.
4. **Rests did not see a slow relay chain.** A block is now also late once the admission clock gives it more than a span since its inclusion. Refusals for a rest rose from 68 to 9,384.
   The test is `a_block_that_waits_for_a_slow_relay_chain_has_its_chain_rest_at_a_starved_backer`.

**The cost.** A validator whose event loop is busy for 50 ms at a tick, twice in a span, now counts as overloaded, where it took 150 ms if messages kept coming. Starved backers refuse more, so 3 to 6% fewer blocks became final than with bug 164's fix alone.

**Three faults of the drill** were mended on the way. None changes what is offered or when.

- Only producers behind an emulated link had their open files rationed. Now all have, and the drill stayed under 13,000 of its 20,000. It closes connections early for that, and says so under `unchecked`.
  The test is `a_producer_without_a_link_reaches_more_validators_than_it_has_files`.
- One sample of the costs took 5 s or more, and the drill still took one for each second, so a run would have lasted ten minutes. A late sample now stands for the seconds that it missed. It has no test.
- A block whose proof came before a confirmed certificate was never reported as accepted, and so counted from when it was due. We take that to be the 158.7 s above, whose block had no recorded acceptance.
  The client now reports the first acceptance that was not taken back. The test is `acceptance_is_reported_although_the_proof_comes_before_any_certificate`.

**What is left.** A block needs about eight relay blocks, which take 2 to 4 s each here, and the first burst is accepted before anything shows. So the 30 s are missed.
The three chains with the largest blocks take longest to check and so rest longest, which leaves them under half the mean service.

### Under the one credit

These are both runs, whole, on 12 Xeon threads of their own. The machine's other 20 were busy, in the second run with simulations. **Both failed.** No answer was wrong, and every chain got half the mean service.

| code | from acceptance, p99 and longest (s) | final of 1,200 | service, least and mean | start-up (s) |
|---|---|---|---|---|
| 754a8bc6, under a profiler | 35.9, 40.6 | 458 | 3, 4.3 | 44 |
| 1cc2ade6 | 62.5, 81.0 | 318 | 2, 3.5 | 52 |

Seven blocks of the second run broke the 60 s. Its counters show a third fewer checks and no new waste, so we guess that its threads were slower. The commits were not played in turn, so a regression is not ruled out.

**The profile** of the first run has 42% in BLS signatures, 15% in the kernel and 6% in the chains' rules. Relay blocks were 2.5 s apart in the median, and a block needs about seven.

**The chains come back in waves.** All sixty were accepted within a few seconds, about every 30 s, and each wave took 25 to 40 s. Rests should spread them out.
But the delay on which rests go falls from 18 s by 1.25 s with each relay block, so by the rule they are over after six. A new block shows on the relay chain only after about four.
A delay that falls more slowly while the event loop is starved should cure that. It was not tried: it would lengthen the refusals after every passing shortage, and the first wave alone takes 29.4 s.

### A slower fall

The drill was played once on each of two commits, on 12 cores of a quiet machine of 32. **Both broke the 60 s.** On 17f47d9e an accepted block waited 65.9 s, and 559 of 1,200 became final. On 57e10ceb it was 66.9 s and 495.
The worst were due at 18 to 24 s, and so were not of the first burst.

So the delay now falls three times as slowly on a starved machine. A trial of that took the small copy from 40 to 34 s. [That page](../decisions/capacity/runs-thrown-away.md) has its cost, and the tries at refusing a part of the first burst.
The test is `credits_come_back_more_slowly_where_cpu_is_short`. In [two runs of the drill](../measurements/the-pace-among-600.md) it kept the 60 s, and still missed the 30.

## `second-crash`

**Under the one credit it still fails.** These runs on 32 quiet EPYC cores were cut to 72 s. Each row is one run. The quorum is back at 56 s, and the times are those of the blocks that were due by then.

| code | recovery (s) | the last is saved at | nine in ten are final at | refusals for the pace |
|---|---|---|---|---|
| 1496c9eb | 16.4 | 68.8 | 70.0 | 2,428 |
| with [the changes to workers](../decisions/approval/one-run.md#smaller-changes) | 16.7 | 67.5 | 68.0 | 1,903 |
| f7fdc9d7 | 19.3 | 73.9 | 69.9 | 2,633 |
| 34349e32, which cuts no credit for 10 s after an outage | 17.6 | 61.4 | 70.8 | 623 |

We guessed that the refusals made the tail. The backlog is now saved within 6 s, but it waits for its checks instead, so no gain in the recovery is shown.
No relay block came between the two crashes. We estimate that the backlog, the new blocks and the restarts need 10 s of all 32 cores.

On 8cf63c0 it was played once as it stands, on 32 quiet cores. It kept the 60 s, with a longest wait of 39.0 s. **It failed its recovery, with 13.0 s against 10.** The rest of this section is older.

The scenario needs 32 cores. We played it twice on the 12 slow cores of the second attempt, which cannot carry its load, and tried no further fix. Both runs failed, and broke the 60 s.
Recovery took 94.7 s at ffa1c23, and 83.6 s with that attempt's fixes. The longest waits were 96.5 and 96.6 s. From acceptance, the outage included, the p99 was 47.1 and 68.8 s, and the longest 79.4 and 86.8. One run of each cannot show whether that rise is chance.

Before that we played [a copy with a third of the chains](../../experiments/second-crash/README.md), with the disks in memory.
The cost of 200 validators does not shrink with the chains, so the copy is harder than the original. Every run missed the 10 s, and broke nothing else. These are all the runs, in order.

| variant | recovery (s) | first relay block after the crash ends at 56 s | chunks restored by 80 s |
|---|---|---|---|
| d751eaf, under a profiler | 20.2 | 57.7 | 965 |
| **repair waits** | 14.7 | 59.7 | 349 |
| d751eaf | 20.9 | 65.1 | 427 |
| repair waits, without two rules of the old cure for thin links | 20.8 | 66.4 | 8 |
| **repair waits** | 18.9 | 63.8 | 30 |
| **repair waits** | 21.5 | 64.9 | 14 |
| **repair waits,** with a log of certificates | 16.3 | 58.0 | 610 |
| the same, and skipping at once | 17.8 | 57.1 | 829 |

### Causes

The simulator starts a validator in no time. With the scenario's faults on 32 shared cores it recovers in about 3 s, since it clears most of the backlog between the two crashes. Real processes start slowly, and three things follow.

1. **The time between the crashes is lost.** The drill starts processes one after another, and each start takes about a quarter of a second of CPU. A quorum could first vote at 44 s, and the second crash came at 45.
   The last 75 were then up between 56 and 62 s or later. In the simulator, losing that time alone takes the recovery from 3 to 7 s on 32 cores.
2. **Views are lost after the quorum is back.** In four runs the first relay block came 8 to 10 s late, and the cores were nearly idle for the last 3 to 5 s of that. In two more, a view was lost just after the first blocks.
   The one such view that we have a log of took a whole deadline, which the outage had stretched from 2.8 to 4.2 s. Some validators were still starting then, and 42 could only vote to skip it (R11). The ten liars lead some views too, and we did not find out who led this one.
3. **Those who come back last rebuild the whole backlog.** It is saved by the first two thirds, so the others lack their chunks. Their repair began 5 s after each inclusion, in the middle of the checks, and on the same workers.
   In the simulator, a return that is spread over 3 s makes 3,030 such rebuilds and nearly four times the requests for chunks.

Once the relay chain ran steadily, the backlog took another 9 s or more, with the cores almost full.

### The fix for the third cause

A validator that is overloaded, and whose workers get under half a core, puts off restoring a newly included block that it did not sign for. It waits for at most two spans from the inclusion, so no overload stops repair.
In the simulator on 16 cores, the recovery falls from 20.7 to 16.7 s, although rebuilds for repair cost no coding time there. The real runs are too few and too uneven to show a gain.

`a_block_that_was_saved_without_this_validator_waits_during_an_overload_but_not_for_ever` tests it. **The cost:** such a block has only its certificate's holders for up to 15 s longer, and `chunks_missing` stays above 0 meanwhile.
[Bug 38](bug-38-thin-links.md#it-came-back) has since widened this to any overload, and to six spans.

### What failed

- **Repair that waits under any overload,** and not only for want of CPU, also changed `thin-links`. Over four seeds its p99 fell by 3 to 5 s. But the longest wait from acceptance was 35.1, 24.8, 29.1 and 29.1 s, against 26.8, 35.2, 25.6 and 33.3.
  The first is the scenario's own seed, and its limit is 35. We kept the narrower rule, which leaves that run as it was. These figures also show that `thin-links` has no margin on other seeds.
- **Skipping at once** the views in which a validator may only skip is aimed at the second cause. Its one run had the earliest relay block, and was no quicker in the end. It is kept as a patch.
- **Switching off admission's window and the rests,** or waiting longer for whole bundles, moved the simulated 20.7 s to 20.9 and 20.1. Without the rests alone it was 17.3.

### Why the old cure for thin links seemed to slow it

We found no sign that it did. [Its figures](../../experiments/thin-links-and-layout/README.md), 16 to 21 s against 8 to 13, were not timed in turn, nor all on one machine. Commits from before it had taken 15.0, 17.9 and 19.8 s [elsewhere](../measurements/slowest-blocks.md#why-second-crash-misses).
Above, one program took from 14.7 to 21.5 s, mostly by how many views were lost. Its two suspected rules are that a restarted validator counts as overloaded, and that a child waits for its refused parent.
Without them, one real run took 20.8 s, and the simulated one 18.5 for 20.7. Earlier simulations of 25 validators moved by 0.3 s at most. We did not build the old patch itself, so this is not a proof.
