---
round: 1
topic: "Tests and reviews"
summary: "An hour of faults is run with a short retention, to show that waits, handles and the heap stay level."
---

# An hour of churn, and four new scenarios

## The hour

`scenarios/churn-hour.toml` runs 25 validators, three of them liars, and twelve uneven chains, two
of them malicious. Every minute has a kill, four pauses and two validators cut off. Every five
minutes have a wipe and a rollback. This ran on one 8-core virtual machine, on a commit that a rebase has since replaced,
before juries and the fixes in [simulator.md](../decisions/testing/simulator.md#ten-thousand-seeds).

    lattice drill scenarios/churn-hour.toml --dir run --record record.json &
    experiments/churn/sample.py run 3620 > samples.csv; wait
    experiments/churn/plot.py samples.csv record.json churn.svg

It passed. All 14,880 honest blocks became final, the longest wait was 4.9 s, and 15,667 saved
blocks were rebuilt at the end. Of 108 processes, four ran for the whole hour.

![Memory, file handles, disk and the wait](churn.svg)

| minutes | MB, median | most | those never restarted | handles, median | most | wait, p50 | p99 |
|---|---|---|---|---|---|---|---|
| 0 to 10 | 60 | 77 | 61 | 53 | 64 | 0.41 s | 2.71 s |
| 10 to 20 | 71 | 84 | 71 | 54 | 65 | 0.50 s | 2.62 s |
| 20 to 30 | 73 | 86 | 74 | 55 | 65 | 0.41 s | 2.69 s |
| 30 to 40 | 76 | 87 | 76 | 56 | 67 | 0.41 s | 2.34 s |
| 40 to 50 | 76 | 102 | 77 | 57 | 68 | 0.42 s | 2.09 s |
| 50 to 60 | 81 | 100 | 82 | 58 | 70 | 0.42 s | 2.55 s |

The wait is level. Memory and handles are nearly so, but not quite: after the first ten minutes
they gain about 2.5 MB and one handle every ten. Nothing expires in the first hour, so some of that
must be there. To see whether all of it must, `experiments/churn/hurried.toml` put 24,500 blocks
through 13 validators in 20 minutes, twice:

| mean MB in minute | 1 | 5 | 9 | 14 | 18 |
|---|---|---|---|---|---|
| as shipped | 74 | 87 | 92 | 94 | 97 |
| glibc told to give back anything over 64 KiB | 55 | 60 | 63 | 63 | 65 |

So 30 MB is what the allocator keeps after large bundles, and that levels off. The second run
used 8% more CPU, though on another machine, and we changed nothing. The rest is 200 to 400 bytes a block, which fits the four index entries
that a block has while it is retained. Handles fit too: a store keeps each of its segments open.
Both should stop growing when retention ends, we thought. [That was half right.](#the-hour-again-with-blocks-that-expire)

By the plot, a wiped validator's repair took under a minute early on, and about three at the end. It
grows with what is retained.

### What failed

The first hour, on another such commit, **failed**: after 55 minutes a restarted validator found its port taken,
and stopped. The drill chose ports from 16,384 up, and that machine gives those to outgoing
connections. Four shorter drills had failed to start for the same reason. Ports now lie below
16,384. That hour's blocks all became final too, and its table was within 7 MB of this one.

## The hour again, with blocks that expire

To test that guess, the same scenario ran twice more, side by side on two 8-core virtual machines:
with the usual 24 hours, and with `--retention-ms 600000`. Chunks, verdicts and relay blocks then last
10 minutes and proofs 20, so from minute 25 as much goes as comes. The code was 881c21d with that
option added, and so from before [repair was rewritten](../decisions/storage/repair.md).

![The hour with a retention of 10 minutes](churn-expiring.svg)

| medians in minutes | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 |
|---|---|---|---|---|---|---|
| handles, 24 h | 55 | 56 | 57 | 59 | 59 | 61 |
| handles, 10 min | 89 | 159 | 186 | 190 | 191 | 190 |
| disk in MB, 24 h | 20 | 56 | 89 | 123 | 159 | 195 |
| disk in MB, 10 min | 21 | 52 | 54 | 54 | 56 | 58 |
| memory of the honest in MB, 24 h | 60 | 70 | 73 | 78 | 78 | 80 |
| memory of the honest in MB, 10 min | 60 | 69 | 71 | 72 | 72 | 76 |
| the wait's p99 in s, 24 h | 2.8 | 2.8 | 2.6 | 2.8 | 2.7 | 2.6 |
| the wait's p99 in s, 10 min | 2.9 | 2.7 | 2.1 | 2.3 | 2.7 | 2.9 |

In both, all 14,880 honest blocks became final, and none waited 5 s.

**The wait is level, and so are the handles once blocks expire.** A segment spans a 24th of the
retention, so the short run shows in 25 minutes the handles that a real network should reach in two
days. The disk stays between 52 and 58 MB.

**Memory is not shown to be level.** Expiry takes away only part of the creep. Honest processes over
half an hour old ended at 81 MB rather than 90. One of the four longest-lived stayed near 77 MB from
minute 15 on, but the other three still gained 2 to 7 MB every ten minutes. (The column "never
restarted" above flatters: three of its four are the liars, whom no fault hits.)

So `hurried.toml` ran once more, on a busy machine: 12,250 blocks in ten minutes, a retention of 20 s,
and glibc giving memory back. From minute 6, when handles and disk were flat, the mean was 62.4, 61.7,
62.4, 63.5 and 63.4 MB. That is about what it was without expiry, so the indexes are not the main
cause. It looks like the allocator settling, but a leak of some 200 bytes a block would look the same.
We found none, and took no heap profile. That, or a run of a day, is the next step.

### What failed

The run with 24 hours passed. **The short one failed its audit.** Nothing was lost: no block was gone
within 625 s of being saved or final. But nine blocks that were saved and never included, all over 14
minutes old, answered 503 "too few of its holders answer" for as long as the audit asked, and not
"expired" or "unknown". We put that down to wiped validators: repair gave such a block a new life, so
one holder still had a chunk that all the others had deleted.

The audit stayed as it is. Repair no longer gives a new life (387ce7c). The first 450 s of the scenario,
with a wipe each minute and a retention of 90 s, ran once on each side of that: the old code failed
in the same way on six blocks, and the new code passed. **The hour was not repeated on the new code.**
Such a block can probably still answer 503 for a few minutes, while its holders delete it one by one.

## The third hour

Once more with a retention of 10 minutes, on 67e4bc7, and this time with `experiments/churn/heap.c` noting each
process's live heap. All 14,880 honest blocks became final, and the longest wait was 5.5 s.

| medians in minutes | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 |
|---|---|---|---|---|---|---|
| resident memory in MB | 59 | 67 | 70 | 69 | 70 | 72 |
| live heap of the oldest process in MiB, in the later five | 24.2 | 24.5 | 24.8 | 25.0 | 25.1 | 25.4 |
| handles | 88 | 157 | 185 | 188 | 190 | 189 |
| disk in MB | 20 | 51 | 53 | 53 | 54 | 56 |
| the wait's p99 in s | 2.9 | 2.8 | 2.8 | 2.8 | 2.9 | 2.5 |

**The live heap is level to within about 1 MiB** from minute 25, in each of the five oldest validators. So nearly all
of the creep in resident memory is the allocator's. A leak of under 100 bytes a block would still not show.

**The audit failed again,** on three blocks of 15,667. They were saved, never included, and 16 to 17 minutes old, so
past their retention. They answered 503, "too few of its holders answer", where the audit wants "expired" or
"unknown". Nothing was lost.

### Why, and the fix

A block without a ruling had no way to be "expired". It was "unknown" only once *nobody* had its header, and until
then every failed rebuild was a 503. So one chunk anywhere was enough. The simulator shows two ways to leave one: a
restarted validator waits three periods before it prunes, which fits the 16 minutes, and a holder whose clock was
ahead keeps its chunk that much longer. A rolled-back disk, a block sent again to a few, or a liar who keeps a header
would do the same.

| option | what is wrong with it |
|---|---|
| a holder says "expired" once its own deadline has passed | The others may have been sent the block again, or seen it ruled on. Nor does it help those who hold nothing. |
| take the latest deadline that any peer gives | One liar keeps the 503 for ever. |
| count those who lack their chunk | It is sound, but with a third silent one late pruner still spoils the count. Seen in the simulator. |
| **count those who lack it or say that its deadline has passed** | One more message, `Released`. |

`data_chunks` honest validators hold every block that is owed. So once all but fewer than that have said either,
the block is not owed, whatever the liars say. A lapsed chunk is still served, and the count is read only after the
rebuild has failed. The answer is 410 if the validator's own chunk has lapsed too, and otherwise 404. Deadlines are
compared with log time. Of three new tests in `sim/retention`, two fail without the fix, one of them also without
that message. The third guards the day's last minutes, and fails if one voice fewer is enough.

The first version also counted plain "lack" answers, which name no request. A second reader saw that one from before the
block was saved could then be counted in a later rebuild. `Released` now names the rebuild, and nothing else counts.

The first 450 s then ran once, with a wipe each minute, all liars active from 120 s and a retention of 90 s. No promise
was broken: 414 blocks were rebuilt and 1,550 were gone. **The drill failed on its p99,** 14.7 s against 12, in a debug
build at low priority on a machine with a load above 150. The old code had passed such an audit too, so only the hour
can confirm the fix.

What still gets 503: a client who joins another's rebuild, as the block may have been saved in between; and anyone,
while `data_chunks` validators are silent or hold a chunk that has not lapsed. With silent liars the 404 takes 20 s.
A block whose chunks have only begun to spread may now get 404 for its bundle, where it got 503.

## The fourth hour

On fa6d848, with a retention of 10 minutes and the stricter audit, on eight cores of a machine that was running other
drills. **It passed.** All 14,880 honest blocks became final, and the longest wait was 4.2 s. At the end 2,700 blocks
were rebuilt and 12,964 were gone, none too soon.

![Memory, file handles, disk and the wait](churn-last.svg)

| medians in minutes | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 |
|---|---|---|---|---|---|---|
| resident memory in MB | 61 | 70 | 72 | 74 | 74 | 76 |
| live heap of the oldest validator in MiB, in the later five | 24.2 | 24.6 | 24.9 | 25.0 | 25.1 | 25.4 |
| handles | 92 | 161 | 188 | 191 | 192 | 191 |
| the wait's p99 in s | 2.8 | 2.4 | 2.8 | 2.3 | 2.5 | 2.2 |

The live heap still gains about 1 MiB in the hour, so a very small leak is not ruled out.

## The new scenarios

Each was committed before its first run, and has not changed. Each ran alone on an 8-core virtual
machine, and passed in every run in which the network started. That surprised us: the simulator,
with its disk faults, found what they did not. These are the last runs, on 0c6d301.

| scenario | validators | the idea | final | longest wait | recovery |
|---|---|---|---|---|---|
| `amnesia` | 22 | wipes and rollbacks during splits and before mass kills, beside double voters | 1,000 of 1,000 | 36.4 s | 20.2 s |
| `flapping` | 28 | a bare quorum that changes every few seconds, under floods | 1,155 of 1,155 | 4.3 s | 3.5 s |
| `interrupted-trials` | 31 | disputes cut short by splits and mass kills | 510 of 510 | 17.1 s | 6.1 s |
| `split-jury` | 79 | the same, large enough for waves of jurors, with a full third lying | 300 of 300 | 15.9 s | 6.6 s |
| `crashes`, on three machines at once | 61 | | 868 of 868 each | 48.3 to 49.5 s | 16.1 to 20.7 s |

`crashes` also passed three times in a row on one such machine, on the same commit as [the hour](#the-hour). Its waits include 40 s
without a quorum.
