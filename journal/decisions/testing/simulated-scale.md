---
round: 2
topic: "Seeing the scale"
summary: "The simulator charges for bytes and work, runs up to 150 validators, and counts each mechanism."
---

# Making the simulator see the scale

How to use all this is in `docs/simulator.md`. Simulated times are exact. CPU times are from a very
busy 32-core machine, with the build that tests use.

## The problem

The simulator ran 4 to 13 validators with bundles of 2,000 bytes. At that size a certificate needs
`faulty` + 1 approvals at every level, so the draw decides nothing. A review broke R6, and all 44
simulator tests and 40 seeds passed. In 100 seeds no level was ever raised. Messages and jobs took
short random times, so the simulator could not say what a change does to the wait either.

## What work costs

A job is a closure, and nobody knows its cost before it has run. We considered three ways.

- **Measure the real CPU time.** That is faithful, but a seed would no longer replay.
- **Have each caller declare a cost.** That puts estimates all through the validator, and misses the
  signatures that are checked on the event loop.
- **Count the operations as they run.** We chose this. The few functions that do signature work report
  to a probe, which only the simulator installs. A worker runs a job, reads the meter, waits that long
  and only then hands over the result. For that, `Workers` takes a job in two stages. Work on the
  event loop holds up the validator's other tasks, and the messages that it then sends.

| operation | measured, µs | charged, µs |
|---|---:|---|
| hash to the curve | 66 | 65 |
| BLS signature | 110 | 110 |
| decompress a BLS signature | 17 | 17 |
| pairing check with one key | 870 | 620, and 250 for each key |
| join a beacon of 101 shares, with their parsing | 4,570 | 30 for each share, and its parsing |
| Ed25519 signature, and check | 17, 42 | 17; 22, and 20 for each in a batch |

Each measurement is the lower quartile of 41. How a price splits into a fixed part and a part for
each item is an estimate. The prices of coding are from [erasure-coder.md](../availability/erasure-coder.md).

All validators used to share one `Roster`, and so its memory of good signatures. Only the first to
meet a signature would have paid. Now each has its own, and the simulator remembers results one level
lower, by a hash of every input. We did not replace signatures by cheap fakes, because forged ones
are part of what the liars try. Signing cannot be shared, as every validator has another key.

The checker used to copy a validator's whole disk for each vote that it sent. It now searches in
place, from the ends of the files.

## Links

A single queue for each link is simplest, but then a vote waits behind all the chunks for other
peers, without bound. Real connections push back and share the link. Modelling TCP was too much, so
each link shares its speed equally among peers, in pieces of 16 KiB. That is kinder than a router
with one deep queue. Drills with `[network]` remain the judge of absolute figures.

## A low soundness setting

At 30 bits the draw starts to matter at about 70 validators. At 40 the highest level that needs no more
than `faulty` approvals draws 5.6 validators, and needs 13. We expected large seeds alone to exercise R6,
but most of them could not, so they too get a low setting. It is an argument of `Roster::simulated`
and not a field of the genesis, so that no operator can lower it.

Two first guesses were wrong.

- We lowered the setting in a third of the seeds of 4 to 13 validators. In 200 seeds, one block of
  3,176 became final with no more than `faulty` approvals. With 18 to 24 validators in every eighth seed
  it is 24 of 3,270, and in 48 large seeds 124 of 385.
- The first scripted test had 22 validators and no such block at all. Cheap blocks get a wide first
  level, and all their approvals land in one relay block, which hides how few would have done. So these
  runs also give checks random lengths of a second or more.

Two planted bugs break R6 only where the draw decides: `need` is one too low below `faulty` + 1, or every
approval counts as being from the first tranche. Each fails both tests of `testing/sim/tests/draw.rs` in
under a second, with "is final, but it has no approval certificate".

## Counting mechanisms

We could have given the simulator counters of its own. Reading the validators' Prometheus text instead
needs no change to them, and shows that operators get the same counts. A counter vanishes with its
process, so the text is read before each kill. A validator that stops by itself may lose some counts.

Catching up from a snapshot acted once in 200 seeds, too seldom to require. Scripted tests cover it.
The throttle, the soft cap and the later waves of a dispute are not in the list, as they are about to
be replaced or have no counter yet.

## What it found

**A chain at its rate limit could get no block saved.** Backers and holders each keep a token bucket
for a chain, and the two were equally deep. Once one backer took a block that the others refused, the
holders ran dry. Each then spent its next token on whichever chunk came first, and no block got two
thirds. In a scripted test the count of saved blocks stuck at 70, where 15 other seeds reached 84. Holders
now have one burst more. A chain that keeps different backers at the limit with different blocks can
still do this, but only to itself.

That was the only fault. On the commits around this work, 1,300 small seeds and 273 large ones passed,
not all of them different. A small seed takes about 1.5 CPU-seconds, and a large one 5.

## Figures before the pipeline is rebuilt

Both runs have 150 validators, a round trip of 100 ms and a pace of 250 ms.

    lattice-sim --scenario scenarios/wide-area.toml --duration-s 19      # 70 CPU-seconds, 4 GB
    lattice-sim --scenario scenarios/narrow-links.toml --duration-s 19   # 220 CPU-seconds, 5 GB

| `wide-area`, 89 blocks, ms | p50 | p99 |
|---|---:|---:|
| encode and upload | 55 | 322 |
| back and save | 110 | 221 |
| include | 538 | 642 |
| draw, check and finalize | 796 | 1,585 |
| the whole wait, with 50 for the proof's return | 1,511 | 2,757 |

A block is checked 54 times, besides by three backers. A validator sends 1,803 kB/s of chunks and
bundles, and 77 kB/s for relay blocks.

`narrow-links` collapses: 1 of 900 blocks was final after 81 s, in which 13 relay blocks were made. Every
block was saved within 0.3 s, so the bundles are not the cause. Relay blocks were 91% of all bytes sent, at
about a megabyte a message, and the busiest validator sent eight times the mean. That run had slightly higher
prices for signatures than the table above. With `--validators 60 --mbit-s 10 --duration-s 13` the same
collapse takes 53 CPU-seconds. Over a tenth of the real time of the larger run goes to `State::pending_block`, which
searches all pending blocks. That work has no simulated price.

We have not compared these figures with a drill of the same scenario.
