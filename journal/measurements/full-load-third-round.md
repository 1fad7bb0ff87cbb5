---
round: 3
summary: "Runs on 245 machines showed that failed fetches made the slowest blocks. Fetches now ask spare holders, and only backers keep bundles."
---

# On 245 machines, failed fetches make the slowest blocks

These are single shortened runs of 730715e on 245 machines of 4 cores, 100 ms apart. Five more had broken links and were left out, after a first run had hung on them.
The load lasted 43 to 61 s, and faults and attacks began at 12 s. Every promise held. Times are seconds.

| scenario | p50 | p99 | longest | checks | saved, included, drawn, approved, proven (medians) |
|---|---|---|---|---|---|
| `full-reference` | 3.65 | 4.22 | 4.44 | 57.1 | 0.65, 0.22, 0.61, 1.68, 0.44 |
| the same, with `queue_ms` 500 and a first window of 33 MB | 3.62 | 4.12 | 4.21 | 57.2 | 0.65, 0.19, 0.62, 1.57, 0.43 |
| `full-150-down` | 4.15 | 5.40 | 6.42 | 83.6 | 0.44, 0.16, 0.97, 2.08, 0.43 |
| `full-third-malicious` | 7.28 | 12.4 | 13.1 | 101 | 0.58, 0.17, 0.74, 5.29, 0.45 |
| `full-thousand-malicious` | 12.4 | 41.5 | 50.0 | 123 | 0.77, 0.38, 1.71, 3.87, 0.82 |

In `full-reference`, warm uploads took 0.64 s off "saved", where 0.63 was predicted. Pieces that fit TCP's first flight took 0.9 s off "drawn", where 0.47 was predicted,
and 0.2 s off "proven". But "approved" rose from 1.48 s. We guessed that the fetch window held it back, and the second row shows that it hardly does.
What is left is the checker who drew ten bundles on a slow or crowded machine.

## What the counters showed

- **With a third withholding chunks, there was a time-out for every check:** 70,745 for 67,559. Approval took 5 s even after all liars were disabled, with most cores idle.
  The list of suspects held 200, and 199 lied. Each honest holder who was once late pushed a liar back to the front, whose return pushed out the next.
- **At 1,000 validators, half of all messages were chunks of small bundles.** Those should come whole from a backer. But every checker also kept what it had checked, although
  nobody asks a checker, and that pushed a backer's own bundles out of its 8 MiB. There were 135,000 answers of "lack", and each pair of them cost 668 messages.
  Relay blocks then came every 1 to 2 s at their limit of 1 MiB, three quarters of it certificates, and backers refused the large chains for 20 s and more.
- **A fetch needed every one of the 200 holders that it asked,** so the slowest set its time.

So disabled validators now stay at the back, a suspect who has failed once returns before one who has failed again, only backers keep bundles, and a fetch asks 5% more holders.
A fresh reader attacked that first. Counting failures without a cap would have let liars run up honest holders' counts, so it stops at two. Up to ten silent liars can still
hide behind the spares and use them up, which leaves a fetch no worse off than before.

| simulated, mean / p99 | before | after |
|---|---|---|
| 200 validators with a third attacking, two seeds | 3.78 / 6.90, 3.91 / 6.63 | 3.58 / 6.26, 3.64 / 6.26 |
| the same with mostly small bundles | 2.55 / 4.86 | 2.33 / 4.48 |
| the gate, a quarter down | 3.27 / 5.11 | 3.04 / 4.08 |
| `full-reference`, like the real machines | 3.85 / 4.73 | 3.82 / 4.62 |

It costs 2 to 5% more bytes. **None of this has been measured on many machines yet.**

## What failed

A tenth of the large checks at 1,000 validators were evicted as slow, because a chain is charged the time that passes, and the machines were crowded. Commit fd7a9fb charged CPU time instead.
`hostile-owners` then failed twice on machines that were short of cores: once an honest block waited 13.9 s where 10 are allowed, and once hostile chains' blocks never ended.
We guessed that a starved backer which goes by CPU time recognises a slow chain later and takes more than can be checked, and took the change back.

**That guess was at least half wrong.** Without it, again on a busy machine, honest blocks waited 1.6 s at most, but 23 of the hostile chains' own included blocks had still not ended when the drill did.
Lying backers include them without running them. Whether the cause is the busy machine, the interpreter or [the new scheduler](../decisions/capacity/fair-share.md) is not known.

## `thin-links` still breaks the 60 s on real processes

The simulator gives a p99 of 37 to 49 s. These are real drills on one machine. All but the first ran three at a time, on about 26 of its 32 cores.

| variant | p99 | longest | longest from acceptance | Mbit/s of 20 |
|---|---|---|---|---|
| as it is | 66.6, 62.1 | 67.4, 67.6 | 36.0, 38.0 | 11.8, 11.4 |
| a longer queue for fetches (300 ms) | 83.6 | 87.9 | 53.6 | 12.6 |
| a shorter one (40 ms), and no first spares | 69.1 | 70.7 | 50.0 | 9.8 |
| admission windows that round up, on a clock that does not weight slow relay blocks | 69.5 | 74.3 | 57.2 | 11.1 |
| that and the longer queue | 80.7 | 83.0 | 64.0 | 12.2 |
| no first spares, fewer later ones, and time-outs of at least 1.2 s | 59.8 | 66.9 | 36.6 | 11.6 |

We guessed that the windows were too cautious, since the links are not full. Opening them only slows the relay chain, whose messages wait behind the chunks.
The long waits are all of the twelve large chains, and nearly all before acceptance. For a minute they get about half of their rate, while the small chains get theirs. Afterwards they cannot catch up, because a
producer hands in a block only when its parent is saved, which takes 5 to 7 s on its own thin link. The next things to try are fewer bytes (41 checks where 34 suffice, and relay blocks take a tenth of the link),
a window that weighs bytes, and a producer that sends two copies in place of three when it is behind.
