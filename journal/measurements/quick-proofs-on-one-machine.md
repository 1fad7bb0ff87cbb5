---
topic: "Load"
summary: "Two shortened drills before and after quick proofs. `mixed` waits about half as long and passed two runs of three. `wide-area --slow-start` gains nothing at p99 and still fails."
---

# Quick proofs on one machine

We played two drills on aaa20719, before [quick proofs](../decisions/approval/argument-quick-proofs.md), and on ee17919b, which has them.
The two are 157 commits apart, so the figures do not show what quick proofs gain by themselves.

## Method

The commits took turns, the old one first, three times each and with no warm-up, on an otherwise idle virtual machine of 32 EPYC cores and 128 GiB.
Each turn played `wide-area --slow-start` and then `mixed`, with `duration_s` shortened from 120 to 24 and 30 s in copies of their files. A verdict on a scenario needs the whole file.

    cargo build --release --locked -p lattice-cli
    target/release/lattice drill wide-area.toml --report wide-area.json --slow-start
    target/release/lattice drill mixed.toml --report mixed.json

These are all the runs. Waits are in seconds, from when a block was due until its producer had verified its proof.
Checks are the mean for a block. Cores and Mbit/s sent are the mean for a validator, and memory is the highest reading of any.

## `wide-area --slow-start`

All 112 blocks were final in every run.

| run | commit | result | violations | p50 | p99 | longest | checks | cores | Mbit/s | memory, MB |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | aaa20719 | **failed** | 1 | 2.312 | 4.170 | 4.183 | 40.6 | 0.121 | 18.6 | 144 |
| 1 | ee17919b | **failed** | 1 | 2.136 | 4.091 | 4.103 | 41.7 | 0.125 | 19.3 | 150 |
| 2 | aaa20719 | **failed** | 1 | 2.206 | 3.741 | 3.910 | 41.2 | 0.117 | 18.3 | 149 |
| 2 | ee17919b | **failed** | 1 | 1.886 | 3.824 | 3.826 | 41.0 | 0.120 | 18.9 | 156 |
| 3 | aaa20719 | **failed** | 1 | 2.290 | 3.708 | 3.711 | 41.4 | 0.111 | 19.6 | 161 |
| 3 | ee17919b | **failed** | 1 | 1.911 | 3.730 | 3.787 | 41.3 | 0.121 | 18.8 | 149 |

The median p50 fell by 17%, from 2.29 to 1.91 s. **No gain is shown at p99:** its median went from 3.74 to 3.82 s, inside the old range. All six runs miss the limit of 2.2 s.

## `mixed`

All 435 blocks were final in every run.

| run | commit | result | violations | p50 | p99 | longest | checks | cores | Mbit/s | memory, MB |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | aaa20719 | **failed** | 2 | 2.587 | 6.879 | 7.090 | 23.8 | 0.331 | 37.7 | 284 |
| 1 | ee17919b | **failed** | 1 | 1.510 | 2.844 | 2.986 | 24.3 | 0.349 | 39.7 | 254 |
| 2 | aaa20719 | **failed** | 4 | 2.683 | 7.029 | 7.217 | 23.6 | 0.332 | 38.0 | 216 |
| 2 | ee17919b | passed | 0 | 1.423 | 2.459 | 2.479 | 24.2 | 0.343 | 39.9 | 267 |
| 3 | aaa20719 | **failed** | 2 | 2.603 | 6.145 | 6.377 | 23.9 | 0.325 | 38.0 | 220 |
| 3 | ee17919b | passed | 0 | 1.424 | 2.529 | 2.582 | 24.1 | 0.343 | 39.8 | 251 |

The median p50 fell by 45%, from 2.60 to 1.42 s, and the median p99 by 63%, from 6.88 to 2.53 s.
**The cost** is 4% more cores and 5% more traffic. The median memory rose from 220 to 254 MB, inside the old range.

## What the host withheld

Each row covers both drills, in seconds. The last column is how long the virtual CPUs waited for the host's.

| run | commit | wall time | CPU used | CPU withheld |
|---|---|---|---|---|
| 1 | aaa20719 | 108.9 | 1,871 | 11.26 |
| 1 | ee17919b | 105.9 | 1,866 | 6.49 |
| 2 | aaa20719 | 108.1 | 1,868 | 10.96 |
| 2 | ee17919b | 102.5 | 1,766 | 0.87 |
| 3 | aaa20719 | 106.5 | 1,789 | 0.72 |
| 3 | ee17919b | 103.6 | 1,762 | 1.09 |

The old commit lost more to the host in the first two runs. The third, where neither lost much, shows the same gains.
The new commit's failed `mixed` came in its turn with the most withheld, which does not prove that this was the cause.

## What we did not keep

We kept the number of violations, but not their text. In `wide-area` the missed p99 accounts for one in each run. In `mixed` we cannot say which promises were broken.
