---
round: 1
topic: "Approval and disputes"
summary: "Validators check a disputed block in waves, so that false disputes cost less."
---

# The dispute flood

`dispute-flood` has 180 false accusers, and four chains that get invalid blocks included. It asks
for a p99 of 30 s, at least 130 false disputes lost, and each real one over in 15 s.

Each row is one run on 32 cores, at a pace of 937 ms, beside compilers at a lower priority. The short
runs attack from 6 s instead of 60 and end at 78 s, so nearly all of their blocks meet the flood.

| | s | p50 | p99 | false, lost | slowest real | Mbit/s each |
|---|---|---|---|---|---|---|
| first run (f9c8f92) | 180 | 16.7 | **36.4** | 177 | **22.1** | 3.9 |
| fewer and cheaper signatures (b4da4d0) | 78 | 7.6 | 12.5 | 160 | 10.3 | 8.4 |
| jurors in waves (057a60b) | 78 | 9.0 | 12.9 | 164 | 10.3 | 4.7 |
| more of the wire for disputes; starved validators back off | 78 | 7.8 | 13.4 | 158 | 7.9 | 4.9 |
| the whole scenario (362dc4c) | 180 | 3.9 | 10.0 | 173 | 8.5 | 3.1 |

No run finalized an invalid block or punished an honest validator.

## The first run failed

The largest cost was not 600 checks of each disputed block, which took 15% of the machine. It was
the votes: the thread that applies relay blocks took 36%, mostly in Ed25519. Every validator
verifies every vote, so one round is 360,000 verifications.

It also fed on itself. A validator signed its new verdicts once a pace, by the clock. When relay
blocks slowed to four seconds, each could hold four signatures of every validator, and slowed further.

- A validator now signs *all* its verdicts that are not on the log, and a leader takes its longest
  entry. The others then have nothing to add, so a slow log gets cheaper for each second.
- A leader leaves out votes for a side that has already won. Votes for the loser stay: they are evidence.
- Valid verdicts go every second pace. Invalid ones still go every pace.
- The signatures are verified as a batch ([cpu-at-600.md](../../measurements/cpu-at-600.md)).
- A chain's disputes were checked one after another, with a trip through the log between them. A
  validator that has upheld one now goes on to the next.

They went in together, so we cannot say what each gave. Ed25519 fell to 9% of the validators' CPU.

We did not build BLS votes that add up. They would end the square, but a sum is poor evidence against
one voter, and validators' lists of verdicts differ, so few of them would add.

## Waves

Waves were made for 5 MB bundles on real links. Here they nearly halve the traffic, and cost a false
dispute a second round of votes: from approved to final went from 1.9 s to 4.0 s at the median.
