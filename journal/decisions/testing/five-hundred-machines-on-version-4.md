---
summary: "On 500 virtual machines the reference p99 fell from 4.6 to 4.0 s, and every host exits. All three targets are missed, and the target load still overloads machines of 2 cores."
---

# Version 4 on 500 machines

## The question

On 500 machines that are 100 ms apart, what is the p99 wait now that stages act on settled states and producers end on the quick
proof? Where does the rest of the wait go? And do the drill's hosts now all exit?

aaa20719 took 5.3 s on `full-reference`, 12 to 14 s on `full-target-light`, and 15.7 s from acceptance on `full-third-malicious`.
The targets are 3.0, 5 and 12 s. One machine cannot answer: 500 validators need 150 to 290 cores, and the simulator has no real TCP
and no uneven machines.

## The answer

**All three targets are missed.** No run finalized an invalid block, punished an honest validator or left an honest block unfinished.

| p99, in seconds | target | aaa20719, earlier machines | aaa20719, these machines | ee17919b |
|---|---|---|---|---|
| `full-reference` | 3.0 | 5.3 | 4.60 | **3.98, 4.03** |
| `full-target-light` | 5 | 12 to 14, and no figure for fast and heavy chains | not run | **18.3**; by class 9.7 to 18.8 |
| `full-third-malicious`, from acceptance | 12 | 15.7 | not run | **14.8** |

**The gain on `full-reference` is 0.6 s, not 1.3.** The old build was itself 0.7 s faster on these machines than on the earlier ones.
So the other two rows show no gain that a change of machines could not explain, except that `full-target-light` now ran to its end.

**Every host exits.** In six drills of ee17919b all 500 ended with code 0, each after a time within 6 s of the others'. With
aaa20719, 313 of 500 were still there 40 s after the first had left, and were stopped.

## Method

- 500 virtual machines of 2 cores (AMD EPYC), each with one validator and one host of the drill. Release builds.
- A round trip of 100 ms, and CUBIC with slow start and an ordinary first flight, as in [the manual](../../../docs/testing.md#on-many-machines).
  Links were capped at 500 Mbit/s, except in `full-third-malicious`, which has no cap.
- The scenarios were cut to 500 validators and to 49, 48 and 61 s. In the last, 166 liars begin at 18 s. The first burst is scored too.
  "Half" is `full-target-light` with half of the chains of each class.
- Traffic passed through tunnels, which use the machines' own cores. Each machine sent a datagram to every other each 10 s, since idle
  tunnels are slow, and touched 2 GB of memory beforehand.
- Machines were uneven: the slowest ran the toy's work at half to two thirds of the median speed. Their hosts withheld 0.1 of the 2 cores at the
  median, and 0.25 in the two heavy runs.
- Each column is one run. The order was reference 1, light, third, reference 2, old, half, loss. Only the new reference was repeated, and
  its runs differ by 0.05 s. With a rehearsal on 8 machines, this took 361 core-hours.

## Every run

Times are seconds. All but "old" are ee17919b. "Loss" is `full-reference` with 0.5% of packets lost each way.

| | reference 1 | reference 2 | old reference | loss | light | half | third |
|---|---|---|---|---|---|---|---|
| blocks, all final | 540 | 540 | 540 | 540 | 3,408 | 1,704 | 616 |
| by a quick proof | 100% | 100% | none | 100% | 64% | 86% | 74% |
| wait, p50 | 3.30 | 3.32 | 4.15 | 4.44 | 8.01 | 2.13 | 5.33 |
| **wait, p99** | **3.98** | **4.03** | **4.60** | **5.74** | **18.29** | **3.68** | **15.11** |
| longest | 4.18 | 4.35 | 4.80 | 6.29 | 19.73 | 4.79 | 18.52 |
| p99 from acceptance | 3.86 | 3.90 | 4.49 | 5.61 | 16.56 | 3.56 | 14.77 |
| median stage: saved | 0.68 | 0.68 | 0.68 | 2.18 | 1.17 | 0.34 | 0.96 |
| included | 0.17 | 0.12 | 0.12 | 0.15 | 0.95 | 0.16 | 0.20 |
| drawn | 1.42 | 1.26 | 0.91 | 1.01 | 1.77 | 0.96 | 1.08 |
| approved | 1.10 | 1.25 | 1.64 | 0.99 | 1.58 | 0.40 | 3.19 |
| proven | 0.00 | 0.00 | 0.70 | 0.00 | 0.11 | 0.05 | 0.01 |
| checks a block | 57 | 58 | 58 | 59 | 77 | 67 | 79 |
| between relay blocks, p50 | 0.29 | 0.30 | 0.30 | 0.31 | 0.76 | 0.33 | 0.33 |
| and p99 | 0.90 | 0.74 | 0.80 | 0.57 | 3.36 | 0.64 | 1.00 |
| a validator's cores | 0.29 | 0.30 | 0.27 | 0.33 | 0.64 | 0.40 | 0.55 |
| its Mbit/s out | 54 | 56 | 56 | 58 | 102 | 46 | 159 |
| its event loop is busy | 4% | 4% | 3% | 5% | 34% | 12% | 9% |
| the median machine is busy | 51% | 52% | 48% | 57% | 88% | 58% | 83% |

A machine's figure is for its busiest 30 s, and includes the drill, the tunnel and what its host withheld.

| p50, p99 of each class | fast | heavy | standard | quiet |
|---|---|---|---|---|
| the scenario's limit | 4 | 6 | 6 | 4 |
| light | 11.10, 18.78 | 7.54, 13.14 | 7.38, 12.96 | 4.93, 9.70 |
| half | 2.22, 3.22 | 2.83, 4.04 | 3.08, 4.18 | 1.74, 2.50 |

### What the audit called BROKEN

Every such line is a wait above the scenario's own limit. None is one of the five promises. Half and third passed, the latter
because its own limit is 18 s.

| run | line | meaning |
|---|---|---|
| reference 1, reference 2, old, loss | `expected p99_s = 3.8`, measured 3.98, 4.03, 4.60 and 5.74 | Too slow even for the limit that is looser than the target |
| light | `expected max_lag_s = 15`, measured 19.73 | The longest wait |
| light | `expected p99_s` of fast, heavy, quiet and standard | Each class missed its limit, as in the table above |

## Where the wait goes

### Calm: three quarters lie between inclusion and the certificate

These are means, so they add up. Inclusion, beacon and certificate are dated by the proposal of the relay block that holds them.

| | due to inclusion | to the beacon | to the certificate | to the proof | in all |
|---|---|---|---|---|---|
| old | 0.87 | 0.97 | 1.56 | 0.70 | 4.10 |
| reference 1 | 0.87 | 1.37 | 1.10 | -0.03 | 3.32 |
| reference 2 | 0.89 | 1.12 | 1.34 | -0.01 | 3.34 |

- **Nearly all of the gain is the last stage.** The producer now has its proof when the certificate is proposed. That gives 0.72 s of the mean's 0.77.
- **From inclusion to the certificate it is still 2.47 s, against 2.53.** In the simulator [settled states](../consensus/settled-states.md) gain 0.10 s. That fits, but
  three runs cannot show so little. The beacon is dated later and the certificate follows sooner, but the sum hardly moves. No build had one change without the
  other, so these runs cannot say what each gains alone, or why the beacon is dated later.
- A burst gives each validator about 7 checks of 5 MiB. That is 0.6 s of its link, asked for in about 180 chunks a check, and 0.35 s of both cores.
  Small blocks that do not come in bursts, the quiet class of half, take 1.74 s in all.
- **The tail is in checking.** The slowest 1% spent 2.0 and 2.3 s from beacon to certificate, about a second over the median, and at most 0.15 s more than the median on any other stage.
- The new build costs a tenth more CPU. Asking for quick votes takes 0.3 Mbit/s of each validator, and 1.1 in light.

### The target's load: the machines are full, and the relay chain slows

In light the median wait rose from 3.7 s, for blocks due in the first 6 s, to 13.3 s for those due from 30 s on. The median wait for inclusion rose
from 0.06 to 3.6 s, and is 8.3 s of the slowest 1%. Only 48 relay blocks came in 48 s, and 10 to 13 views timed out. Collectors called more
checkers for no-shows 5,786 times with nobody faulty, which adds load where it is short.

Half of the load is steady at a median of 2.1 s, with no view timed out and 99 such calls. So these machines carry between 35 and 71 blocks a second.
The validator used only 0.64 of the 2 cores. The drill took 0.17, the hosts withheld 0.25, and most of the rest is presumably the tunnel.
**Whether larger machines meet the target is not shown.** One thread may be the next limit: the busiest event loop was busy 65% of the time, against 48% in
the earlier run of aaa20719, which finished under half as many blocks.

### Under attack: checking, with no help from the quick proof

| blocks due at | 0 to 12 s | 18 | 24 | 30 | 36 | 42 to 60 |
|---|---|---|---|---|---|---|
| median wait | 3.2 to 3.5 | 9.8 | 12.3 | 11.3 | 7.1 | 5.0 to 5.5 |
| of which beacon to certificate | 1.2 to 1.4 | 6.3 | 8.5 | 7.5 | 4.1 | 2.6 to 3.4 |
| by a quick proof | 100% | 5% | 3% | 33% | 82% | 98% |

That stage is 11.2 s of the slowest 1%. There were 121 disputes, 117 of them against valid blocks, and the median machine sent 270 Mbit/s in
its busiest 30 s. All 166 liars were punished. The four invalid blocks that were included ended within 8 s. The three bursts that make the p99 got
few quick proofs, so the quick proof does little for this target.

### With loss: saving slows from burst to burst

Only saving suffered much. Its median, from acceptance, rose with nearly every burst, from 1.4 to 2.5 s, where it is 0.57 without loss. **It had not levelled off,** so a
longer run may be worse than 5.74 s. Our guess is that each loss lowers the window of a connection that lasts and carries a whole bundle, and short bursts never regain it. We did not
record the windows. Packets here held 14,492 bytes, so 0.5% of ordinary packets would be ten times as many losses for each byte.

## What to try next

1. Time the steps between inclusion and the certificate on the validators themselves. Relay time cannot tell waiting for the beacon from fetching.
2. Record TCP's windows under loss, in a longer run. A few machines should do.
3. Play `full-target-light` on machines of 4 cores, to tell the machines' limit from the event loop's.
