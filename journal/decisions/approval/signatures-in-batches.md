---
summary: "A block's sums are checked once and in batches, and no batch takes more pairings than there are validators. No rule or format changed."
---

# Signatures are checked in batches

**The problem.** Among 40 validators, signatures took about two fifths of all CPU, and most of that was paid for each block.

## What one block cost

Microseconds of an idle core of a virtual AMD machine: hashing to the curve 45, signing 75, decompressing 11, a group check 35, a weight 50 and 20, a sum of 14 keys 20, and a pairing's loop 190.
Each check adds about 520 for its squarings, the generator and the last power. A core whose other thread is busy takes up to 1.7 times as long. The table is calculated from those prices, for a mean validator.

| role | how many of 40, and of 500 | work | among 40 | among 500 | now |
|---|---|---|---|---|---|
| holder | all | the header's signature, a hash and a signing | 160 | 160 | the same |
| backer | 3 | a check of the saved certificate | 60 | 5 | batched in a burst |
| checker | 18, 62 | a hash and a signing | 55 | 15 | the same |
| collector or backer | 5 | a check of its sum of approvals | 100 | 8 | batched in a burst |
| quick voter | all | a check of that certificate, alone at worst | up to 800 | up to 830 | 280 to 440 in batches of 50 to 16 |
| quick voter | all | a hash and a signing | 120 | 120 | the same |
| backer | 2 | a check of the quick proof | 40 | 3 | batched in a burst |
| relay voter | all | a loop for the saved certificate, and two backings | 310 | 100 to 420 | about 120 among 40 |
| relay voter | all | a loop for **another** certificate of approvals | 370 | 400 | nothing, if it is the same |
| producer | | two saved certificates and a quick proof | 60 | 5 | the same |

Each view also costs four checks and four signings. Up to 64 validators everybody adds up the votes and the beacon too, which makes about 5.6 ms.

## The changes

1. **A large batch is paired by validators** (`protocol/src/sums.rs`). Pairings are linear, so each key can be paired with the sum of all that it has signed. The equation and its weights are the same, and so is what it accepts.
2. **Half of a fixed key's loop is kept** (`protocol/src/pairing.rs`). That halves the size from which the first change pays, and takes a sixteenth off every check. It needs a loop of our own around blst's arithmetic, which a test compares with blst's.
3. **3,584 hashed messages are remembered, and not 512.** Under load they were forgotten before their second use. That takes up to 1 MB, and the kept keys 20 kB each.
4. **A leader takes the certificate that voters have checked.** It prefers one that it has checked itself, and then a backer's.
5. **Quick votes are paced.** After 64 batches in quick succession, one begins every 40 ms. Its blocks also share a sync.
6. **Sums that wait for a worker together are checked together** (`validator/src/sums.rs`). Nothing waits for this.

A forgery spoils its batch, and each sum is then checked alone, as it was before. So it wastes at most about half as much again, and its sender is set aside or charged.

## What each gained

Microseconds of CPU for each block in one batch, with nothing remembered. Each is the least of at least ten tries on a busy machine.

| blocks in the batch | 1 | 4 | 16 | 50 | 200 |
|---|---|---|---|---|---|
| approvals among 40, before | 851 | 516 | 413 | 379 | 371 |
| with 1 and 2 | 799 | 503 | 414 | 276 | 206 |
| with their saved certificates, before | | | | 631 | 618 |
| with 1 and 2 | | | | 356 | 285 |
| approvals among 500, before | 865 | 538 | 432 | 415 | |
| with 1 and 2 | 825 | 529 | 438 | 417 | |

So the first change does nothing for a large network, and the fourth and fifth are what help there. The first row is also what the fifth and sixth gain for each block that they batch. The third to sixth were not timed alone on real processes.

These are all six together, one run each, when pacing still began after eight batches.

| | before | after |
|---|---|---|
| 12 validators and 960 blocks in 12 s, on a machine that others were loading: all CPU | 117 s | 93 s |
| its validators' BLS | 40 s | 31 s |
| 400 blocks at once among 40, simulated on 32 shared cores: mean and p99 | 1.86, 2.21 s | 1.73, 2.03 s |

The first run also lasted longer, so that row flatters the change. **The calculated table promised half, and this run shows a quarter.** Among 12, views and the ten sums of each block are half of the BLS, and at that rate few sums queue.
[The gate](../testing/gate.md), whose bursts have 15 blocks, did not move.

**A short burst among 40 gained little.** These are 150 blocks at once on twelve cores that others were loading, in this order. That load moved the waits more than the change did, so the last row counts in a holder's signings, which are the same work in both.

| | before | after | before | after |
|---|---|---|---|---|
| p99, s | 4.1 | 7.0 | 6.7 | 4.1 |
| all CPU, s | 47 | 63 | 60 | 37 |
| BLS on the workers, in hashes and signings for each block | 7.6 | 7.1 | 7.0 | 5.0 |

Relay blocks and sums became cheaper. The certificates of quick votes did not, and are half of what is left there: a burst so short has only a few in each batch.
Pacing now begins later still, so it gains only under a lasting load. The views' own checks took more than all of the workers', since these runs are mostly idle. The knee was not timed with this change alone.

## Wrong guesses, and what was not built

- **We first paced quick votes after eight batches.** The gate's healthy burst then waited 11 ms longer on average, and 56 ms at the p99.
- **We guessed that nearly every quick vote had a check of its own.** On a full machine they already shared them, and cost about 500 µs with its contention.
- **We guessed that state hashes, tickets and draws mattered.** All of BLAKE3 is 2% of a drill. Applying relay blocks without their signatures is under 2%.

| not built | its gain, calculated | why not |
|---|---|---|
| One signature for several blocks | | Votes add up only if all sign the same list, and a quick proof must stand alone |
| No group check for approvals, since a pairing cannot see the difference | 35 µs a block | Evidence would hold sums that other libraries refuse |
| Secret weights of 64 bits | 35 µs a block | The protocol's crate has no source of secrets |
| Eight signatures at once in AVX-512 | perhaps half of what is left | Field arithmetic of our own, on some processors only |
| Another allocator | up to 4% of all CPU | [It took 13 MB a validator](../../measurements/cpu-at-600.md), and workers share the program |

**What stands in the way.** A validator still hashes and signs about 2.5 messages for each block, and checks one certificate, which makes about 0.7 ms. The rest of its user time is flat: the allocator 7%, the mesh, HTTP and the approver 3 to 4% each.
