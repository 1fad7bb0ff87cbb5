---
round: 3
summary: "The figures of the first two rounds, and the comparison with Polkadot, are kept here."
---

# The figures of the first two rounds

[The present figures](../../docs/performance.md) have replaced these. Waits are in seconds.

## The second round

Collectors, admission and relay blocks in pieces came after f62fe12. They cut the checks and ended the collapse on thin
links, but **they have not shortened the wait at 600 validators**. Some waits grew, and `six-hundred` no longer passes.

### On 64 machines

Each row is one shortened run, and these machines were slower than those further down.
[The journal](full-load-second-round.md) has every run, and what we think the bottleneck is.

| scenario | commit | p99 | target | checks | f62fe12 on the same machines |
|---|---|---|---|---|---|
| `full-healthy` | 2f7b2bc | **5.39, missed** | 3.8 | 59.9 | |
| | 5510ae8, other machines | **5.63, missed** | | 61.0 | 5.72, with 63.7 checks |
| `full-150-down` | 5510ae8 | **9.73, missed** | 5.5 | 81.4 | |
| `full-third-malicious` | 5510ae8 | **32.1, missed** | 18 | 94.8 | 33.8, with 130.2 checks |
| `full-thousand` | 2f7b2bc | **78.1, breaks the 60 s promise** | 5.2 | 101.3 | |

### On one machine

Each row is one whole run on 32 idle cores, of 2f7b2bc or a later commit that behaves the same. All but `six-hundred`
passed. They ran on more than one machine, and the last column is from [an earlier day](#on-one-machine-1), so a small
difference means nothing.

    cargo build --release
    target/release/lattice drill scenarios/NAME.toml

| scenario | p50 | p99 | limit | longest | checks | p99 on fa6d848 |
|---|---|---|---|---|---|---|
| `six-hundred` | 6.14 | **8.83, missed** | 8 | 10.7 | 65 | 3.83, with 61 checks |
| `narrow-links` | 4.94 | 5.62 | 8 | 5.6 | 40 | before the rebuild, 300 of 6,000 blocks became final |
| `steady` | 0.41 | 1.57 | 4 | 1.8 | 39 | 1.35, with 55 checks |
| `fetch-storm` | 4.40 | 7.14 | 12 | 7.2 | 86 | 3.90 |
| `dispute-flood` | 6.48 | 17.3 | 30 | 19.3 | 74 | 10.2 |
| `cascade` | 2.95 | 23.9 | | 27.0 | 104 | 24.0; it recovered in 2.1 s, and now takes 20.1 |
| `cascade-heavy` | 7.49 | 31.9 | | 35.1 | 103 | 28.2 |
| `liars` | 0.76 | 3.24 | 30 | 3.9 | 30 | 3.15 |
| `hostile-leaders` | 6.34 | 13.5 | 30 | 24.2 | | |

`smoke`, `crashes`, `amnesia`, `flapping`, `interrupted-trials` and `split-jury` passed too. `churn-hour` has not been run
on this code. During `six-hundred` the CPUs waited 113 s in all for their host, against 3 to 15 s in other runs there. That
may have contributed, but the scenario used 25.6 cores and has too little slack. We did not run it again.

These are single runs of 812b3cf, and the first was shortened to 36 s. [The journal](slowest-blocks.md) explains the misses.

| scenario | result | limit | before the rebuild |
|---|---|---|---|
| `wide-area` | **p99 2.80, missed** | 2.2 | 3.07 |
| `second-crash` | **recovery in 19.8, missed** | 10 | 15.0 |

**Too little CPU still breaks the 60 s promise.** `six-hundred` needs 22 to 26 cores, where we aimed for 18. On 12, with
an earlier form of the collectors, one accepted block waited 70.5 s.

## Before the rebuild

The rest of this page describes f62fe12 and earlier commits, with the limits that the scenarios had then.

Every row below is one whole run of the scenario's file, and every promise held unless it says so. Waits are in
seconds. Cores, memory and traffic are an honest validator's mean, with the busiest one's in brackets.

### On 64 machines

Virtual machines of 8 cores and 32 GB, with nine or ten validators on each, and 100 ms of round trip
added between any two. Their traffic passes through tunnels that use the same cores and carry about
300 MB/s a machine. Packets are 60,000 bytes and TCP uses BBR: with 1,500-byte packets, cold
connections would cost more round trips, and we have not measured that.

| scenario | commit | p50 | p99 | limit | longest | checks | cores | MB | Mbit/s out |
|---|---|---|---|---|---|---|---|---|---|
| `full-healthy` | 6493d54 | 3.88 | 4.64 | 5.2 | 5.1 | 63 | 0.17 (0.23) | 93 (168) | 52 (68) |
| | 7559221 | 3.87 | **4.62** | | 4.8 | 63 | 0.17 (0.23) | 93 (168) | 52 (69) |
| | 67e4bc7, slower machines | 4.67 | **6.78, missed** | | 7.7 | 59 | 0.19 (0.28) | 94 (162) | 51 (68) |
| `full-150-down` | 6493d54 | 5.11 | 6.81 | 12 | 6.9 | 98 | 0.26 (0.37) | 96 (220) | 81 (100) |
| | 7559221 | 5.12 | **6.59** | | 7.0 | 98 | 0.26 (0.36) | 96 (224) | 81 (105) |
| | 67e4bc7, slower machines | 5.89 | 8.14 | | 9.4 | 92 | 0.28 (0.41) | 97 (226) | 78 (104) |
| `full-third-malicious` | 6ce0a0d | 5.82 | 20.3 | 30 | 27.4 | 105 | 0.39 (0.47) | 123 (227) | 143 (156) |
| | 7559221 | 5.79 | 20.0 | | 22.5 | 107 | 0.39 (0.48) | 127 (277) | 144 (158) |
| | 4d9a9cc, harsher liars | 5.80 | **23.6** | | 27.6 | 108 | 0.40 (0.48) | 129 (231) | 146 (160) |
| | 67e4bc7, slower machines | 40.3 | **66.3, missed** | | **111, broken** | 115 | 0.42 (0.55) | 141 (264) | 144 (166) |

Before 4d9a9cc, no-show liars still approved blocks that only their allies had backed. Earlier,
shorter runs were worse: a healthy p99 of 6.4 s, and under attack first a collapse and then a wait of
62 s. [The journal](full-load.md) has them all.

On each machine, with its own `--place`, and then once on any:

    lattice drill scenarios/full-healthy.toml --hosts a,b,… --place 0 --start-at UNIX --secret WORD --record 0.json
    lattice audit *.json --report report.json --plot plot.svg

In the healthy run of 7559221 the median block spends 0.4 s being saved, 0.15 s until it is included, 0.55 s
until it is drawn, 2.25 s being checked and 0.4 s until its proof is verified.

![full-healthy](full-healthy.svg)
![full-150-down](full-150-down.svg)
![full-third-malicious](full-third-malicious.svg)

Those are runs that passed. This is the attack on 67e4bc7:

![full-third-malicious, failed](full-third-malicious-failed.svg)

### On one machine

32 cores of a 2.3 GHz Xeon, one process for each validator, and a relay block every 750 ms at 600.

    cargo build --release
    target/release/lattice drill scenarios/NAME.toml --report report.json --plot plot.svg

| scenario | p50 | p99 | limit | longest | cores | MB | Mbit/s out | also |
|---|---|---|---|---|---|---|---|---|
| `six-hundred` | 2.33 | **3.83** | 8 | 4.4 | 0.037 | 61 | 3.7 | 60.9 checks a block |
| `fetch-storm` | 3.23 | 3.90 | 12 | 9.3 | 0.029 | 68 | 12.1 | 88 checks; fetches in 0.45 s at p99 |
| `cascade` | 1.62 | 24.0 | | 28.7 | 0.026 | 43 | 0.9 | at most 214 checks; recovery in 2.1 s |
| `dispute-flood` | 2.51 | 10.2 | 30 | 10.6 | 0.031 | 58 | 3.1 | 174 false disputes lost; real ones over in 6.3 s |
| `liars` | 0.48 | 3.15 | 30 | 4.0 | 0.084 | 82 | 21.2 | 2 invalid blocks thrown out, 6 false disputes lost |
| `steady` | 0.41 | 1.35 | 4 | 1.5 | 0.103 | 74 | 18.2 | 55 checks |

On 2385de2 their p99s were 3.36, 5.72, 24.3, 9.69, 3.00 and 1.36 s.
These are of commit fa6d848, on an otherwise idle machine. That matters: beside compilers and other
networks on the same disk, short runs of `six-hundred` had [a p99 of 12 to 21 s](cpu-at-600.md#the-second-cut).
Its other whole runs since the cut in CPU gave 3.56 and 3.52 s here. Before it, they gave 8.63, 4.59 and 8.76.

Old and new ran three times in turn on another idle machine, an AMD EPYC with 32 cores:

| scenario | commit | p99, each run | cores in all | Mbit/s out |
|---|---|---|---|---|
| `six-hundred` | 881c21d | **8.46, 8.77**, 7.01 | 26.1 | 3.7 |
| | ef8c10f | 5.62, 5.07, 5.30 | 25.0 | 3.5 |
| `six-hundred`, later | ef8c10f | **8.45**, 7.35, 5.36 | 25.4 | 3.6 |
| | 2385de2 | 4.88, 4.98, 4.86 | 24.3 | 3.8 |
| `steady` | [the baseline](baseline.md) | 2.64, 2.16, 2.15 | 19.2 | 25.4 |
| | ad39552 | 1.70, 1.65, 1.68 | 17.0 | 18.5 |

The two slow runs of ef8c10f each waited 19 s for their host's CPUs, so that pair overstates the last step. It also
shows how little it takes to miss. Earlier runs of `dispute-flood` [failed](../decisions/approval/dispute-flood.md).

![six-hundred](six-hundred.svg)
![fetch-storm](fetch-storm.svg)
![cascade](cascade.svg)
![dispute-flood](dispute-flood.svg)

**Too little CPU breaks the 60 s promise.** `six-hundred` needs 21 to 25 cores. On 8, backers
[refuse the surplus](../decisions/capacity/overload.md), and all 360 blocks of a short run became final. But the
slowest took 88 s, and 68 s in a later run on fa6d848.

### Against Polkadot

- **Its escalation rule, in our validator** ([all runs](../decisions/approval/against-polkadot.md)). In `cascade`
  it broke the 60 s promise in three runs of three, with 268 checks a block. Our longest wait was 25 s,
  with 117. In three runs of `fetch-storm`
  it was faster at the median and about as fast at p99, with 34 checks against our 86: that is the price of being safe when the
  attacker controls the network. With our guards off, `cascade-heavy` cascades and never recovers.
- **Its coder** ([the run](../decisions/availability/erasure-vs-polkadot.md)). One check of 5 MiB takes 8 ms against
  375, and 17 ms against 934 with a quarter of the chunks missing.

### Growth

The same 64 machines, healthy, with 5 MiB blocks. The smaller points are one 36 s run each of
`scenarios/growth/`.

| validators | chains | p50 | p99 | checks | cores | MB | Mbit/s out |
|---|---|---|---|---|---|---|---|
| 100 | 60 | 3.78 | 4.63 | 49 | 0.52 | 115 | 186 |
| 300 | 60 | 3.82 | 4.65 | 59 | 0.27 | 82 | 90 |
| 600 | 60 | 3.88 | 4.64 | 63 | 0.17 | 93 | 52 |
| 600 | 30 | 3.16 | 3.74 | 63 | 0.09 | 72 | 27 |
| 600 | 15 | 2.76 | 3.18 | 61 | 0.05 | 63 | 13 |

![growth](growth.svg)

Checks for each block hardly grow with the number of validators, so more validators means less work
for each, and the same wait on the same machines. The wait grows with the chains, because all their
blocks are checked in one burst.

### What would stop 1,000 validators with 300 chains

These are estimates from the figures above, at about 67 checks a block and 50 blocks a second.

| for each validator | now | then |
|---|---|---|
| checks a second | 1.05 | 3.4 |
| traffic each way | 52 Mbit/s | 165 Mbit/s |
| cores, with the rules | 0.17 | 0.6 |
| the relay chain | 0.15 MB/s | 0.8 MB/s |
| a day of chunks, and their index | 23 GB, 53 MB | 68 GB, 265 MB |

None of those stops a real machine. These do, in this order:

1. **Claims in a burst.** 300 blocks at once make 4.4 MB of claims: three full relay blocks. One of
   that size already takes 1 to 3 s, since a leader and each relayer send it whole to about 30 peers.
   It needs multiproofs for claims, and relay blocks sent in stripes.
2. **False disputes.** 333 of them cost each honest validator about 20 s of CPU and 0.9 GB, on top of
   a load that no-shows raise by two thirds. At today's size that takes 20 s of the promised 60.
3. **Repair.** A wiped validator rebuilds whole bundles to get its chunks back. At 20 MB/s it cannot
   restore a day of even today's full load (4.5 TB) before that expires. It needs a code with cheap repair.
4. **Fixed bounds:** 1,024 validators, 1,024 chains, and 256 inclusions in a relay block.

## Commit 730715e, on many machines

Each row is one shortened run of 730715e on 245 virtual machines of 4 cores, whose speeds differ by a factor of two and whose tunnels use the same cores.
The figures of 53d84b8 are from other such machines. Every promise held. [The manual](../../docs/testing.md#on-many-machines) has the commands.

| scenario | p99 at 53d84b8 | p99 | target | longest | checks | cores | Mbit/s |
|---|---|---|---|---|---|---|---|
| `full-reference` | 5.54 | **4.22, missed** | 3.8 | 4.4 | 57 | 0.19 | 44 |
| `full-150-down` | 6.34 | **5.40, missed** | 5.0 | 6.4 | 84 | 0.26 | 69 |
| `full-third-malicious` | 16.75 | **12.4, missed** | 12 | 13.1 | 101 | 0.47 | 174 |
| `full-thousand-malicious` | 66.8 | **41.5, missed** | 25 | 50.0 | 123 | 0.37 | 77 |

Those runs showed [three faults in fetching](full-load-third-round.md), whose fixes have not been measured at this size.
`full-healthy` and `full-thousand` have not been run since 53d84b8, where they gave 4.14 and 4.10.

## The third round, on one machine

    cargo build --release
    target/release/lattice drill scenarios/NAME.toml

`wide-area` with `--slow-start` was timed alternately on 32 idle cores, three times each. **The usual block has become quicker, and the slowest have become slower.**
Large bundles are saved 0.7 s sooner, but [their approval takes twice as long](../decisions/availability/fetching.md#slow-start-looks-like-a-queue).

| commit | p50 | p99 | saved, p99 | approved, p99 |
|---|---|---|---|---|
| 456e4e1 | 2.38, 2.29, 2.23 | 5.05, 4.73, 4.63 | 1.66, 1.75, 1.63 | 1.75, 1.80, 1.60 |
| ba07af6 | 2.06, 2.05, 2.04 | **5.95, 5.94, 5.48** | 0.94, 0.93, 0.94 | 3.84, 3.67, 3.39 |

The rest are whole runs on a machine that was doing other work too, of ea42361 or the commit after it that changed a validator.

| scenario | result | limit |
|---|---|---|
| `thin-links` | **p99 66.6 and 62.1, which breaks the 60 s promise;** at most 38.0 from acceptance ([why](full-load-third-round.md#thin-links-still-breaks-the-60-s-on-real-processes)) | 50; 35 |
| `six-hundred-overloaded`, on 12 cores | **37.3 from acceptance, missed;** the drill also ran out of open files | 30 |
| `second-crash` | recovery in **10.1, missed,** and 8.1 | 10 |
| `hostile-owners` | **failed three runs of three.** In the last, on 8fc7408, honest blocks waited 1.6 at most, but [hostile chains' own blocks did not end in time](full-load-third-round.md#what-failed). | |
| `interrupted-trials` | passed nine runs of ten. In the other a validator stopped just after its restart, and its message was lost. A test that ran beside it could take its port, which is now mended. | |
| `smoke`, `crashes`, `amnesia`, `flapping`, `split-jury`, `every-owner-attack` | passed | |

The journal has newer runs of [`thin-links`](../bugs/bug-38-thin-links.md#on-real-processes), [`hostile-owners`](../bugs/bug-41-costly-blocks.md#tests) and [`six-hundred-overloaded`](../bugs/bug-45-too-little-cpu.md#the-second-attempt).
The other scenarios have not been run since 53d84b8.
