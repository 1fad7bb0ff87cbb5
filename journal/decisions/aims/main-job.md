---
round: 1
topic: "Aims"
summary: "We judge a design by the 99th percentile of a producer's wait for its finality proof."
---

# The main job, and the target

A producer hands in a block and waits for its finality proof. The number is the 99th percentile of
that wait, counted from when the block was due. After it come CPU and bytes for each validator.

Polkadot takes about 36 s from collation to finality (its own design notes). Our target is 5 s plus
twice the block's execution cost, with 600 validators and 60 chains that each hand in 5 MB every
6 s. Soundness, syncs and signature checks are never traded for it.

## Where the time must go

Before any code, we counted one-way trips on a block's way:

| step | trips | besides |
|---|---|---|
| hand-in | 1 | 5 MB to each of three backers, one encoding |
| chunks out, receipts back | 2 | 15 MB between the three, one sync at each holder |
| candidate to a leader | 1 | half a pace of waiting |
| a relay block becomes final | 5 | proposal, then two rounds through collectors |
| beacon shares in, beacon out | 2 | recovering the beacon |
| fetch | 2 | decoding, re-encoding, running the rules |
| approval to a leader | 1 | half a pace of waiting |
| a relay block becomes final | 5 | |
| proof to the producer | 1 | |

That is 20 trips: one second at a round trip of 100 ms. So the target leaves about four seconds for
bytes, CPU and bad luck, and the 99th percentile is mostly bad luck: a draw that came up short, a
dead leader, a frozen backer or holder. Each costs a relay block or a time-out. Most of the design
effort went there.

## Where the CPU would have gone

600 validators on 32 cores have 53 ms of CPU a second each. Anything that every validator does for
every block is multiplied by 6,000 a second, and anything that it does for every approval by
360,000. From the earlier library measurements:

| for all 600 validators | as first designed | what we built |
|---|---|---|
| verifying VRF tickets, 60 µs each | 21 cores | hash-committed tickets ([tickets](../approval/tickets.md)) |
| verifying signed approvals, 15 µs each | 5 cores | an approval is a preimage |
| saved certificates, 1.4 ms each | 8 cores | checked in batches, absent keys subtracted |
| the log at one block a second | 8 cores | see [engine](../consensus/engine.md) |
| 200 requests for a 2 KB bundle | about 5 cores (estimate) | small bundles are fetched whole |

The sum was more than the machine. So these went in from the first line, rather than after a slow
first version. The price is that the [baseline](../../measurements/baseline.md) is already a fast design, and that
the losers of those choices exist as microbenchmarks rather than as whole validators.
