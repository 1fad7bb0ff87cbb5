---
summary: "The tables that the manual had for versions 1 to 3: 150 machines, one machine, the simulator and single parts."
---

# The figures before version 4

[The present figures](../../docs/performance.md) have replaced these. Waits are in seconds, and **bold ones miss the aim of that time.** [The floors](../decisions/aims/rooflines.md) are calculated.

## On many machines

Each row is one shortened run on 150 virtual machines of 4 cores, 100 ms apart. Four to seven validators shared each machine with the tunnel that carried their traffic, so all but the first two rows filled the cores.
No run lost a block, finalized an invalid one or punished an honest validator.
[testing.md](../../docs/testing.md#on-many-machines) has the commands, and [the journal](full-load-fifth-round.md) has every run.

| scenario | seconds played | p50 | p99 | aim | floor |
|---|---|---|---|---|---|
| `full-reference`: 600 validators, 60 chains of 5 MiB | 37 of 180 | 4.4 | **6.0** | 4.2 | 1.9 |
| `full-150-down` ‡ | 43 of 180 | 7.1 | **12.3** | 6 | 2.2 |
| `full-third-malicious` ‡ | 61 of 240 | 19.8 | **30.8** | 20 | 5.0 |
| the same † | 61 of 240 | 9.8 | 18.7 | 20 | 5.0 |
| `full-target-light`: 300 chains † | 36 of 120 | 6.1 | **11.6** | 4 to 6 | 1.8 |
| `full-thousand-malicious` | 55 of 120 | 33.1 | **47.4** | 35 | 5.4 |
| the same ‡ | all 120 | 63.7 | **over 90** | 35 | 5.4 |

† These are of builds before version 2. The others are of version 2. ‡ These ran on older, slower processors.

**The last row [breaks the promised 60 s](../bugs/bug-560-a-thousand-short-of-cpu.md).** Those machines fall ever further behind. Waits reached 130 s, and 81 of 5,920 blocks were not yet final when the drill ended.

## On one machine

    cargo build --release
    target/release/lattice drill scenarios/NAME.toml

These are [whole runs](hand-over-timings.md) on 32 idle AMD cores. Four figures in a cell are the fast, heavy, standard and quiet chains'.

| scenario | runs | p99 | aim | floor |
|---|---|---|---|---|
| `six-hundred` | 3 | 6.8, 6.8 and **8.2** | 8 | 2.8 |
| its cores | | **27 to 28** | 20 | 7 |
| `mixed` † | the worst of 3 | 2.17, 2.7, 2.9, 2.17 | 2.2, 3, 3, 2.2 | 0.9, 1.2, 1.2, 0.9 |
| `heavy` | 1 | 1.2, 2.6, 3.0, 1.3 | 2.5, 5, 5, 2.5 | 0.9, 1.4, 1.8, 0.9 |
| `wide-area --slow-start` | 3 | **3.9 to 4.1** | 2.2 | 1.4 |
| `steady` | 3 | 2.5 to 2.9 | 4 | |

On version 2, `mixed` met its aims in two runs of three. Its host withheld CPU in the third.

Played in turns with these, d7b9d78 took 8.5 to 9.3 in `six-hundred`, and 4.0 to 4.1 in `wide-area`. **`steady` is slower than on the first commit that ran,** which takes 2.1 to 2.2, on 19 cores against our 23.

These are [whole runs of version 3](the-pace-among-600.md) on such a machine.

| scenario | runs | what is limited | figure | limit |
|---|---|---|---|---|
| `fetch-storm` | 1 | p99 | 7.0 | 12 |
| `cascade-heavy` | 1 | recovery | **32.6** | 30 |
| `six-hundred-overloaded`, on 12 cores | 2 | the longest wait from acceptance | **31.5 and 38.5** | 30 |

On slower or shared cores, **`heavy`, `cascade-heavy`, `fetch-storm`, `narrow-links`, `dispute-flood`, `thin-links`, `second-crash` and `six-hundred-overloaded` have missed their limits.** The bugs in [the list of limits](../reviews/minor-limits.md) say by how much.

## Simulated

Here each of 600 validators has a machine of its own. Each row is [one shortened run](full-target.md) of an earlier build.

| scenario | seconds played | wait | aim | floor |
|---|---|---|---|---|
| [The reference](../decisions/approval/summed-approvals.md#the-comparison), p99 | one burst | **3.3** | 2.8 | 1.8 |
| `full-target`, p99 | 8 of 60 | 2.4, 4.5, 5.3, 2.3 | 2.5, 7, 5.5, 2.5 | 1.2, 2.2, 3.2, 1.2 |
| `full-target-worst`, the longest | 36 | 11.2 | 50 | |

## Parts

Each link has the method.

| what | figure | to compare |
|---|---|---|
| [Run time of compiled rules](../decisions/rules/compiled-runs.md#speed), over eight programs | 1.00 and 1.02 | 1 with Polkadot's settings |
| [Coding for one check of 5 MiB](../decisions/availability/erasure-vs-polkadot.md) | 8 ms | 375 ms with Polkadot's coder |
| [Messages for that check](../decisions/availability/wide-parcels.md), among 600 | 418 | an aim of 62 |
| [A block of 10 MiB and 2 s of work](../decisions/rules/blocks-in-parts.md#figures), in four parts | 1.2 s | 3.6 s whole |
| [What a gateway adds to the wait](../decisions/reads/current-reads.md#a-gateways-posts) | 0.05 s | an aim of 0.1 s |
| Posts a second at one gateway with two cores | 10 | an aim of 10 |
| [What HTTPS adds to the mean wait](../decisions/network/https.md) | under 1% | an aim of 3% |
