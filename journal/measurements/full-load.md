---
round: 1
topic: "Load"
summary: "On 64 machines, fetches are paced, and validators vote on the proof of a third."
since: "The pacing is **replaced** by [data-path](../decisions/availability/data-path.md)."
---

# The full load on 64 machines

600 validators on 64 virtual machines of 8 cores, with 100 ms of round trip between any two, and
60 chains that all hand in 5 MiB at the same instant. The machines' traffic passes through tunnels
that use their own cores, about 250 to 330 MB/s a machine. Each line below is **one** shortened run
(48 s, or 60 s with attackers), so small differences mean little. The full-length runs are in
[earlier-figures.md](earlier-figures.md).

## Healthy: from 6.4 s to 4.8 s

| change | p50 | p99 |
|---|---|---|
| first run | 4.29 | 6.05 |
| a cheaper beacon (below); more metrics | 4.24 | 6.42 |
| at most two bundles on the wire; warm hand-in connections; large receive windows | 4.14 | 4.97 |
| fetches start 260 ms apart | 3.99 | 4.80 |

**The first guess was wrong.** We thought serial work at the collectors mattered, and cut the
beacon's recovery by checking only the result, not each share's group. It made no difference that
a run could show. So we added a stopwatch to each step, and looked.

**Everybody asked for everything at once.** A validator is drawn for six of the 60 blocks, and began
all six fetches in the same instant: 18 GB in the network's queues. A fetch took 1.23 s on average
against 0.20 s for the check, the workers sat idle until all six had come, and the log's messages
waited in the same queues: a fifth of the beacons took 0.7 to 1 s instead of 0.13. With two
fetches at a time, the mean fetch was 0.60 s. The kernel's counters then showed about 2,500
retransmissions on each machine in the first 0.6 s, nearly all of them tail-loss probes: the rush
made the round trip so much longer that TCP sent a fifth of the chunks twice. Starting overlapping
fetches a little apart brought the mean to 0.45 s and all but 3% of the beacons under 0.2 s.

**Cold connections were the 99th percentile.** The first round was 0.8 s slower than the rest, and
it is 3% of a run. In other rounds, one to five of the 60 blocks took 1 to 2.7 s to be saved,
although no backer took more than 0.7 s. A test with bare sockets, 5 MiB over 100 ms:

| | first upload | later ones |
|---|---|---|
| default | 0.85 s | 0.23 s |
| a 4 MiB receive buffer | 0.54 s | 0.23 s |

The stragglers were our own doing. The client probes its backers every 2 s through the same pool of
connections, so one time in twenty the warm connection was busy and the bundle took a new one.
Hand-ins now have their own pool, and a new backing group is brought in one member at a time.
Saving fell from 2.03 s to 0.94 s at p99.

What is left is mostly the price of 64 checks of 5 MiB each: a machine needs about 11 CPU-seconds
for one round, which is 1.4 s of all its cores.

## A third attacking: from collapse to about 30 s

140 attackers each open one false dispute. As designed, all 600 validators then fetch and check
each of those blocks: 420 GB, on top of a load that already takes half of the network.

| change | p50 | p99 | longest | checks a block |
|---|---|---|---|---|
| as designed | the log made 3 blocks in 30 s; we stopped the run | | | |
| checkers in waves, and voting on `faulty + 1` matching votes; the cap on fetches | 23.1 | 40.5 | **61.8** | 118 |
| a lapsed candidate is saved anew at once; no raises while most claims are quiet | 15.8 | 30.6 | 36.5 | 134 |
| a claim goes quiet after three times the median answer | 16.3 | 35.1 | 37.2 | 104 |

**Voting on proof.** Of 201 matching votes one is honest, so they prove the verdict with certainty.
The design allows for this if the sum is too tight, and it is. But the proof saves nothing if all
600 have already started, so only 44% begin at once, and further waves join every 2 s. About half
of the dispute votes were then cast on proof. We did *not* let an approval certificate stand in for
the check, although that would make false disputes almost free: it is wrong once in 2³⁰ tries, and
the dispute is what catches that case.

**The 61.8 s was a bug, and broke the 60 s promise.** A validator that backs a block and then loses
a false dispute is disabled, and the log will no longer take that candidate. The client kept
offering it for 20 s before handing the block in again, and began only once the parent was
included, so three blocks in a row took 21 s each while the network stood idle. Now a backer swaps
in the third backer's signature, the client hands in again as soon as two validators call its
candidate lapsed, and blocks that wait for a parent ask too.

**Slow is not absent.** Honest checkers were queued behind disputes, their claims went quiet, and
the level rose to the soft cap: more work for a network that had too much. A third of the
validators cannot move the median answer far, so the quiet time now follows it. That saved 30 checks
a block but not the 99th percentile, which belonged to the disputed blocks. They are the oldest, so
disputes now get the larger share of the wire, and later waves go first only to blocks whose votes
lean to "invalid". The full-length scenario then passed: p99 20.3 s, longest 27.4 s.

## A faster log did not help on one machine

One run of `steady` at a pace of 120 ms had a better p99 than one at 234 ms (2.1 s against 2.8). It
was noise. Three 24 s runs of each, in turn, gave 1.72, 2.35 and 2.07 s at 234 ms, and 2.55, 2.76
and 2.01 s at 130 ms, for 16 cores against 20. The slowest blocks are the six aligned 5 MiB ones.
They wait for CPU, and a faster log takes it from them. The pace stays.

## Not tried

- Relay blocks reach 1 to 2 MB in these bursts, mostly the Merkle paths of claims, and then take
  1 to 3 s. One multiproof for each validator's claims would halve them (estimate), and striping a
  block over several relayers would shorten the hops.
- Sending the beacon share with the finalize vote would save two of twenty trips. It is safe only
  if key generation revealed no honest share, and attackers can make it reveal 199.
- Opening a generous level for claims, and letting those who turn out not to be needed stand down,
  would bring 64 checks to about 52 (estimate), but every block would then wait for its slowest
  needed checker.

## A step back

After [the reserve](../decisions/approval/reserve.md) and [the throttle](../decisions/capacity/overload.md), the three scenarios ran once more, on 67e4bc7.
Two failed, and one of them **broke the 60 s promise**. Nothing wrong became final, and nothing was lost.

| | p99 before | p99 | longest |
|---|---|---|---|
| `full-healthy` (limit 5.2) | 4.62 | **6.78** | 7.7 |
| `full-150-down` (limit 12) | 6.59 | 8.14 | 9.4 |
| `full-third-malicious` (limit 30) | 23.6 | **66.3** | **111** |

The records point to three causes. They changed together, so we cannot say how much each did.

- **The machines were slower.** The drill's own calibration gave 150,000 rounds a millisecond, against 188,000
  before. The rules' cost is scaled to that, but the tunnels' and our own are not. With a third not answering,
  the earlier machines cleared about 13 blocks a second of the 10 offered. Four fifths of that clears no
  backlog, and this run's stayed at about 43 s to the end.
- **Reserves swamped the leaders.** In the healthy run the beacon reached the log 1.16 s after inclusion, against
  0.54. In the storm the log made 1 to 3 blocks in 10 s, against 4 to 6.
- **The throttle was unfair.** The disputes turned it on, and the backlog kept it on. A chain that had fallen behind
  was then let in one block at a time. Most chains' longest wait was 43 to 58 s, and one's was 111. Before, the
  log's own bound had kept all chains within about 10 s of each other.

71c41f7 gives a crowd of blocks no reserve, and turns the throttle on only when a validator is short of CPU. At
full load that should restore the behaviour that was measured before, with cheaper signatures. **It has not been
run on 64 machines:** we had no machine time left. That is the first thing to do. Note the calibration when you do,
because on machines as slow as these the attack leaves almost no capacity to spare, whatever the code.

[A model of this attack on one machine](../decisions/capacity/backlog.md) later saved a tenth of the checks. That has not run there either.

Our mistake was to judge two changes by one-machine runs alone, and to leave the large run for last.
