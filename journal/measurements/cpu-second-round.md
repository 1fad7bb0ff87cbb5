---
round: 2
topic: "Load"
summary: "Votes and beacon shares travel uncompressed, to save CPU. The aim of 600 validators on 18 cores is missed."
---

# CPU at 600 validators, after the collectors

The aim was `six-hundred` on 18 of 32 cores, with a mean of at most 100 MB a validator. **The memory
is met and the CPU is missed.** On a quiet machine the new design was also slower than f62fe12. One
cause was mended, and the comparison has not been repeated since. [cpu-at-600.md](cpu-at-600.md) has
the earlier cuts. We tried far less than three serious designs, so this miss is not the last word.

## On a quiet machine

These are alternating runs of a copy with `duration_s = 36`, on 32 AMD cores, built with 16 code
generation units. "New" is 11e8050 with uncompressed votes and the first of the two collector's
rules below. It lacks the later changes to resending and fetching. Every block became final.

| | cores (mean × 600) | MB | p50 | p99 | checks a block |
|---|---|---|---|---|---|
| f62fe12 | 25.8, 24.8, 24.7 | 53, 53, 54 | 4.83, 3.21, 3.42 | **10.56 (fails)**, 5.62, 5.43 | 61, 63, 68 |
| new | 26.1, 26.3, 26.5 | 57, 58, 57 | 5.79, 6.01, 5.71 | 7.34, 7.83, 7.86 | 75, 77, 77 |

The new code passes the limit of 8 s, with nothing to spare. We think that 26 cores is simply all that
this machine gives to its processes, so the column shows a full machine and not the need. A full
machine then makes more work, in ways that the counters show:

- Validators hear the beacon at very different times, so collectors call more checkers.
- A relay block takes over a second, so it grows (p50 80 kB), and the larger ones travel in pieces:
  150,000 to 170,000 more messages in a run.
- Checkers asked for 550,000 to 640,000 chunks, where the last round's 11 a second for each validator
  would make about 260,000. We suspect that whole bundles come late, so that checkers turn to chunks.
- Backers sent each chunk one and a half times. That has since been mended.

## Where the time goes

The profile has call graphs from 50 of the 600 processes, on an Intel machine that was busy with other work.

| share | what |
|---|---|
| 21% | checks, of which 15 points are the chains' own rules |
| 11% | the mesh and its system calls; waiting for and waking on events is 5% more |
| 8% | verifying notarizations and finalizations |
| 7% | the sum of a relay block's saved certificates (4% in an earlier run, at half the load) |
| 7% | signing availability votes |
| 5% | Ed25519 |
| 4% | verifying beacons |
| 2% | signing votes and beacon shares |

No single item is large, and pairings together are 18%.

## What we changed

**Availability votes and beacon shares travel uncompressed.** Three backers each took a square root for
each of 600 votes, and so did a beacon's four collectors, while everybody waited. For 48 more bytes a
vote, the reader only checks that the point is on the curve. Sums are checked for their group as before,
and certificates stay compressed. Parsing signatures went from about 2% of the profile to 0.7%. By the
simulator's price of 17 µs each, it also takes 7 ms off every saved certificate and beacon; we did not time that.

**A collector waits for assignments that are still coming.** The first runs had 111 and 120 checks a
block, with everybody honest and the machine very busy. A collector that heard the beacon later than a third of the checkers
found half of the assignments waiting. So it measured a pace of 0 ms, waited 0 ms, and called
everybody that it knew of. We wrote a rule that waits on while each wait brings a tenth more. In the unit
model, with the beacon 250 ms under way, it took 104 checks to 58, and the longest wait from 0.65 to 1.4 s.
Real runs then had 76. The runs on 64 machines found the same fault at the same time, and their rule
(5510ae8, wait for a silence) gives 77 here. It is simpler, so we kept that one. Neither reaches the 55 of the model.

**blst is built portable.** It took the ADX instructions from the machine that built it, so the binary
could not have run on an x86-64 without them. It now tests a flag in each routine and takes the same
fast code. We did not measure that test's cost, and had no old processor to try.

## The block time and the disk

These are single runs of 30 s at 2aea4a8 with uncompressed votes, **on a busy machine**, whose other load
varied more than anything we changed. They are too noisy to choose a block time, so it stays at 750 ms.

| block time | data on | cores in all | p50 | p99 | checks | relay blocks |
|---|---|---|---|---|---|---|
| 750 ms | disk | 21.3 | 3.48 | 7.01 | 77 | 36 |
| 1,000 ms | disk | 19.9 | 3.96 | 7.45 | 74 | 29 |
| 1,000 ms | disk | 18.9 | 7.39 | **11.23 (fails)** | 84 | 20 |
| 550 ms | disk | 18.0 | 33.1 | **45.9 (fails)** | 108 | 5 |
| 750 ms | memory | 18.1 | 2.25 | 6.62 | 71 | 39 |

In the failed runs the cores are what was left over, not what was needed. We did not find out why the
relay chain all but stopped in the fourth. Its largest block had 428 kB, so the founding's ticket
commitments may still have been going in.

The last row suggests that the disk costs about three cores and a second of the median. A validator now syncs five
times for each relay block, as the record of votes has two files, and writes a mark after each sync. We would
look there next.

## Considered, and not built

The figures here are estimates from the profile.

- **One availability vote for several blocks.** Votes add up only if all sign the same list, and agreeing
  on a list is a round of waiting.
- **A later certificate in place of an earlier one.** A validator needs the notarization before it votes
  to finalize, and the finalization before it releases its share (R5). Both are on the critical path.
- **Verifying a beacon only if it draws this validator.** With seven blocks to a beacon, 82% are drawn for one.
- **Lines precomputed for the fixed keys.** blst then no longer shares the squarings, which costs as much as it saves.
- **Fewer copies.** Each relay block brings a validator six certificates, four beacons and five
  announcements. A copy that is known is not verified, so they cost only their messages, about 2% in all.

## The whole scenario fails on the rebuilt pipeline

One whole run of `six-hundred` on 447f6aa made all 1,200 blocks final, with a median of 6.14 s and **a p99 of 8.83 s against
the limit of 8**. It used 25.6 cores and 65 checks a block. We had expected a pass, because a 24 s run on another machine
had given 4.27 s with 21.8 cores. That was too short a run to conclude from.

The host took 113 CPU-seconds away, and one run cannot tell how much that mattered. The slowest stages at the median were
the draw (2.32 s) and the proof (1.44 s), and both wait for relay blocks. So the cost of a relay block is where we would
look first, beginning with its syncs. We did not run the scenario again, since nothing had been fixed.
