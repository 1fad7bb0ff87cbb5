---
summary: "The drill `dispute-flood` misses its p99 of 30 s."
---

# Bug 212: `dispute-flood` misses its p99

**Open.** No answer was wrong. The 60 s were kept on 32 quiet cores, and broken on 22 of a busy machine.

**How it shows.** The drill was played once on 7f53995, with 600 validators on 32 quiet cores. All 177 disputes ended, and the last invalid block after 16 s. But the p99 of the wait was 44.2 s against 30, and the longest was 55.0 s.

**The cause in that run is not known.** From acceptance the p99 was at least 25.8 s, so part of the wait was spent being refused. The drill was not played on an older commit on that machine, so it is not known whether a fix made it slower.

**Since the one credit** it has been played only cut short, on 32 quiet EPYC cores: 72 s, with the attack from 6 s, so that nearly all blocks meet the flood. Each row is one run, and both keep the limits.
The bug stays open until the whole drill has passed three times.

| | p50, p99, longest (s) | entries of votes signed | longest gap between relay blocks (s) |
|---|---|---|---|
| 1496c9eb | 15.5, 22.4, 22.8 | 27,776 | 3.3 |
| votes for valid blocks are signed once in three block times | 12.2, 19.1, 19.6 | 12,109 | 2.0 |

The second row also has [the changes to workers](../decisions/approval/one-run.md#smaller-changes), which should not touch runs this short.

**Whole, on 22 threads of a busy Xeon,** [it failed twice](../measurements/hand-over-scenarios.md). The longest wait was 102 s on 1cc2ade6 and 116 s on 754a8bc6, and from acceptance 88 and 76 s.
Relay blocks were up to 13 and 10 s apart. Every dispute ended.

**The test.** `lattice drill scenarios/dispute-flood.toml` needs 32 cores, and CI does not play it. `a_flood_of_disputes_keeps_its_limit_on_a_crowded_host`, in `sim/shortages`, is a copy with 61 validators, and is expected to fail.

**Who found it.** [The drills after the last fixes](../../experiments/final-runs/README.md).

## An attempt on the copy, which failed

In the copy, signatures take 17 s of the host's 40 s of CPU, and relay blocks come up to 4.7 s apart. Over half of that signature work is the consensus engine's, and under a third is for the entries, which include the disputes' votes.
Late views also begin a hurry, although no leader stalls, and verifying its proposals is 9% of that work.

Each figure is the p99 of one run of [`small-flood`](../../experiments/lax-backers/README.md) in seconds, on the test's seed and then on seeds 1 to 3.

| try | p99, against 30 |
|---|---|
| none | 32.5, 32.4, 36.2, 33.5 |
| a prompt delay so long that no delay cuts a credit | 32.5 |
| no limit on a backer's queue | 34.2 |
| a starved validator signs its votes half as often | 40.4 |
| a slow lead waits a second longer | 32.7 |
| a starved validator begins no hurry | 31.3 |
| that, and a slow lead waits half a second longer | 31.6 |
| that, and a whole second | 29.8, 30.6, 31.3, 29.1 |

The last row gains about a tenth and would pass the test, but it misses on two seeds of four. It was left out. Two late wakings count as starved, so a noisy host would lose the hurry, which is its defence against stalling leaders.
And the longer lead takes a second from an honest leader's deadline.
