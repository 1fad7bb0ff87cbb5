---
round: 1
topic: "Load"
summary: "Signatures are checked in batches and sums, so that 600 validators fit on one machine."
---

# CPU at 600 validators on one machine

Whatever every validator does costs 600 times over: one millisecond a second is 0.6 cores. The
first `six-hundred` missed its p99 of 8 s, because the machine was full. A relay block took a whole
pace to become final, so a chain's block needed five of them.

Each row here is one run, on 32 cores that compilers were mostly using too, at a lower priority. Short runs
are copies of the scenario with a smaller `duration_s`. Profiles are `perf record -a` for 12 s.

| `six-hundred` | s | pace | p50 | p99 | checks | MB | cores |
|---|---|---|---|---|---|---|---|
| before | 30 | 937 | 5.53 | 8.97 (fails) | 62.4 | 49 | 25.0 |
| cheaper certificates and signatures (7d36ace) | 36 | 937 | 3.17 | 5.27 | 62.5 | 50 | 20.9 |
| a faster log (b4da4d0) | 36 | 600 | 3.86 | 6.57 | 63.6 | | 26.4 |
| mimalloc (on 057a60b) | 36 | 937 | 2.64 | 4.41 | 63.1 | 63 | 20.6 |
| the whole scenario (362dc4c) | 120 | 937 | 3.39 | **8.63 (fails)** | 63.1 | 59 | 22.2 |
| the same binary, on a quiet machine | 120 | 937 | 2.84 | 4.59 | 63.3 | 59 | 23.4 |

Nearly all the slow blocks of the failed run were due in its first 48 s, while a release build ran.
We ran it once more, and only once, to test that explanation. It fits, but so would chance, and
shorter runs had passed beside compilers. The scenario needs three quarters of the machine, so it
has little to spare.

## What helped

BLS was about 45% of the profile, and saved certificates were most of that. Each had its own 400
signers, so each needed its own sum of keys and its own pairing. Certificates with *the same* signers
can share both. So a backer still answers at 400 receipts, but *widens* its certificate once all have
signed or receipts have stopped, and the leader takes the fullest. Nobody waits for that, and a
narrow certificate is as valid as before. Every signature is still checked for its group, and the
batch's weights still have 128 bits.

Ed25519 signatures in a relay block are verified as one batch, with keys parsed once. The library
follows ZIP 215, so a batch and single checks agree. A failed batch falls back on single checks.

Together they took a candidate from 830 to 312 µs (`--example apply_cost`, where all certificates
have the same signers). The same commit stopped the walk over all pending blocks at every tick.
A sixth less CPU cut the wait by two fifths, because the beacon now lands in the next relay block.

## What did not

- **A faster pace** was slower. Each relay block has a fixed price, and the machine was full again.
- **mimalloc** took the allocator from 3.4% of the profile to 2.2%, for 13 MB a validator. We put
  its row's better wait down to a quieter machine: compilers had a third of it during the second row.
- **Writing over zeros instead of appending.** We guessed that the disk was the limit, since 1,600
  threads stood waiting for it. But 100 writers got 22,000 small syncs a second from it, several
  times what we ask. Overwriting gave 30,000, at 133 µs of CPU against 172. It was not built.

## What is left

At 7d36ace: BLS 34%, kernel 20%, the chains' rules 11%, tokio 6%, Ed25519 5%, BLAKE3 4%, the rest
20%. The BLS is spread over receipts, certificates, the engine and the beacon. Keeping a receipt's
hash for its certificate might save 2% (an estimate). Claims make a relay block about 150 KB, and 600
copies of it are most of the 200 MB a second that reach the disk. Link-time optimisation was not tried.

## The other scenarios

| | s | p50 | p99 | checks, mean and most | fetch p99 | cores |
|---|---|---|---|---|---|---|
| `fetch-storm`, faults at 12 s (b4da4d0) | 48 | 4.05 | 7.95 | 86, 123 | 1.42 | 16.4 |
| the same, just before 7559221 | 48 | 4.46 | 6.21 | 97, 143 | 0.44 | 14.8 |
| `fetch-storm` (7559221) | 150 | 3.89 | 7.75 | 94, 137 | 1.55 | 15.7 |
| `fetch-storm` (362dc4c) | 150 | 4.03 | 8.05 | 93, 136 | 1.42 | 16.7 |
| `cascade`, just before 7559221 | 180 | 3.43 | 10.79 | 102, 204 | 1.53 | 8.4 |
| `cascade` (362dc4c) | 180 | 2.12 | 11.67 | 117, 214 | 1.06 | 10.6 |

All six passed.

## With too little CPU

| `six-hundred` for 36 s at b4da4d0 | final | p99 | checks |
|---|---|---|---|
| on 14 cores | 360 of 360 | 35 s | 64 |
| on 8 cores | 41 of 360 | never | 67 |

Two thirds of the need only slows it. At 8 cores the log all but stopped, and **the 60 s promise was
broken**. Checks did not cascade. Messages did: every timer took slowness for loss. Backers sent each
chunk seven times, votes went again to 32 collectors, and a late bundle became 200 requests for
chunks. New blocks kept coming in, too, and took the CPU that the log needed.

A validator can tell that its own machine is starved, because its timers fire late. We act only on
that, so a slow peer or a liar cannot set it off. To compare, `experiments/cpu-at-600/famine` gave a
running network 8 cores for 35 s. The counts are each validator's mean, and include a moment after.

| each row adds to the last | relay blocks | socket writes | chunks saved | checks | p99 |
|---|---|---|---|---|---|
| the stages' timers leave out starved time | 3.8 | 4,670 | 191 | 3 | 44.1 s (48.5 in a second run) |
| no hand-ins, covers or repair; fewer votes repeated | 5.3 | 5,840 | 277 | 6 | 42.9 s |
| no fetch gives up; starvation is forgotten gradually | 5.0 | 3,830 | 270 | 13 | 41.9 s |
| the log's time-outs grow before views have failed | 6.4 | 3,640 | | | 41.8 s |

This is a small gain, and the waits differ by less than two runs of one build do. The network does
more with fewer messages, and clears the backlog soon after the CPU is back, but during the famine
little becomes final. We have no famine run from before the first row, and did not repeat the run
that has 8 cores throughout. The next thing to try is to stop hand-ins as soon as the *log* lags,
which now takes 16 s at this pace. We held back because a few silent leaders would then stop them too.
[overload.md](../decisions/capacity/overload.md) takes it from there.

## The compiler was not the whole story

A third whole `six-hundred`, on 9bc5a23 with no build running, missed as well: p50 4.03 s, p99 8.76 s,
26.6 cores against 23.4 in the run that passed. It was not profiled. The validator's only changes in
between are in repair and in opening a store, which a healthy run should hardly touch, so we suspect
the machine's varying speed, but have not shown it. Either way the margin is too thin: the scenario
needs a real cut in CPU, and BLS and the kernel are the places to look.

## The second cut

On a quiet AMD machine of 32 cores the old code missed twice more (8.46, 8.77 and 7.01 s), so the
margin was the trouble. This time the profile had call graphs, from 60 validators of the 600.

| share of a validator's CPU | before | what we did |
|---|---|---|
| saved certificates | 14% | 4%: voters check their sum, and reuse the hash from their own receipt |
| the engine's certificates | 9% | one shared Miller loop, and the hash from their own vote |
| signing receipts | 7% | nothing |
| sockets and their kernel time | 13% | fewer requests for chunks ([whole bundles](../decisions/availability/spreading-and-fetching.md)) |
| the chains' rules | 9% | fewer checks ([the reserve](../decisions/approval/reserve.md)) |

**The sum.** Random weights prove that each certificate is good alone, which nobody needs. The log needs
to know that every listed holder signed, and a plain aggregate signature proves that, as all keys have
proofs of possession. It saves two multi-exponentiations and all group checks but one. A leader still
checks each, since it may leave any out. `apply_cost` went from 312 to 200 µs a candidate, with nothing cached.

Together these took a short run from 23.3 cores to about 18.4, and we spent part of that on a faster pace.

**The pace.** Short runs, one each, with the data in memory: 937 ms gave p50 2.10 and p99 3.29 s, 700 ms gave
1.80 and 3.33 (then 1.67 and 2.77), and 550 ms gave 1.64 and 3.33, for a core more at each step. The slowest
blocks wait for CPU, whatever the pace. We took 750 ms.

**Waiting for the beacon.** On a full machine the next leader proposed just before the beacon came, so every
other relay block drew nobody, at the full price. It now waits up to three quarters of a pace more. Held to
18 cores, two pairs of short runs went from p99 11.5 and 7.4 s to 9.2 and 5.6 s. On 22 cores it made no
difference (4.4 and 4.2 s). A fast log has several blocks under way by design, and does not wait.

### What did not help

- **Thin link-time optimisation, with Ed25519's AVX-512 code,** took 5 to 10% off applying a relay block,
  which is about 2% of the whole. It slows every build, so we left it out. It was `lto = "thin"`, and
  `--cfg curve25519_dalek_backend="avx512"`.
- **Direct I/O.** Beside other work, `six-hundred` had a p99 of 12 to 21 s on the disk, and 3.3 s in memory.
  We guessed that appending was to blame. But the disk was idle 70% of the time, while a thousand threads
  stood in the kernel's write throttle (`rq_qos_wait`). Its few slots were probably held by neighbours'
  starved threads. In a test with 600 writers, direct writes over zeros were no quicker than appends: 24 ms
  against 22, mostly the wait for a CPU. So nothing was built. **Time a large drill only on a quiet machine.**
