# Many chains, a slow disk and a plain drill, before and after the first fixes of version 5

The slow validator's memory is now bounded. A burst from 1,024 chains gets further, but still stalls. The drill was overloaded, and does not settle what the fixes cost.

## Method

709a48af (before) and 016863eb (after) were built with `cargo build --release --locked -p lattice-cli`, and played in turns, three times each, with no warm-up, on a machine of 32 AMD EPYC cores and 128 GiB.
Each run played the three workloads at once, each on cores and in a network namespace of its own. They shared the disk and the memory, so each may have slowed the others.
The machine's host withheld 13, 53 and 4 s of CPU in the runs before, and 342, 18 and 1 s in those after. These are all the runs.

## Many chains

On 8 cores, 1,024 chains with a gateway each hand in a block of 100 bytes at the same moment, and then one every 30 s. Four validators have four of the cores.
We watched for 70 to 80 s, in which 3,072 blocks were due. A run fails if a block waits over 20 s, and all six failed. The longest wait counts blocks that were still waiting, so it is a lower bound.

| commit | run | longest wait, s | blocks final | requests that one validator dropped as too many | cores a validator, at the end |
|---|---|---|---|---|---|
| before | 1 | 78 | 418 | 158,974 | 0.97 to 1.09 |
| after | 1 | 76 | 622 | 0 | 0.60 to 0.62 |
| before | 2 | 78 | 155 | 239,721 | 0.91 to 1.06 |
| after | 2 | 71 | 914 | 0 | 0.61 to 0.64 |
| before | 3 | 75 | 232 | 230,327 | 0.94 to 1.04 |
| after | 3 | 43 | 1,275 | 433 | 0.67 to 0.73 |

The flood of requests is gone, and by the medians four times as many blocks become final. But in the last 40 s of the first two runs after, only 1 and 18 did. We did not look for the cause.

## A slow disk

On 8 cores, 14 chains each hand in 10 MiB every 2 s. One of four validators has a disk that writes 3 MB/s, and is allowed 4,198 MiB of memory.
Its memory was read every 10 s for 180 s, or until it passed that. The waits are those of the last 10 s, from acceptance to finality.

| commit | run | its most memory, MiB | ended after | p50, s | p99, s |
|---|---|---|---|---|---|
| before | 1 | 4,027, and its process was gone by 130 s | 180 s | 17.3 | 34.7 |
| after | 1 | 742 | 180 s | 3.2 | 12.9 |
| before | 2 | 4,300 and rising | 60 s | 1.4 | 3.0 |
| after | 2 | 726 | 180 s | 5.7 | 13.2 |
| before | 3 | 4,410 and rising | 60 s | 2.0 | 5.0 |
| after | 3 | 751 | 180 s | 18.2 | 31.7 |

In the first run, the test's own cap of 10,000 MiB for all its processes presumably killed the validator. We did not keep the line that would say so.
The waits after are long, and they were long in the one run before that lasted as long. The two short runs cannot be compared with them.

## A plain drill

On 16 cores, `lattice drill` played `scenarios/mixed.toml` with `duration_s = 60`: 64 validators, gateways and no faults. All 870 blocks became final in every run, and every run missed the scenario's limits on waits.

| commit | run | p50, s | p99, s | longest, s | cores in all | mean MB a validator |
|---|---|---|---|---|---|---|
| before | 1 | 7.43 | 39.65 | 46.04 | 14.1 | 205 |
| after | 1 | 5.97 | 17.51 | 61.48 | 13.6 | 202 |
| before | 2 | 6.58 | 13.00 | 14.33 | 13.6 | 197 |
| after | 2 | 5.65 | 8.24 | 10.29 | 13.5 | 198 |
| before | 3 | 4.32 | 6.32 | 7.57 | 13.4 | 198 |
| after | 3 | 4.18 | 7.11 | 8.14 | 13.5 | 202 |

The first run after also broke the promise of finality within 60 s, with one block. That is the run in which the host withheld most.

Halving the cores was our mistake: the scenario is made for 32, where [version 4 had a p50 of about 1.5 s and a p99 of about 2.1 s](seats-on-one-machine.md).
The medians are 6.58 s before and 5.65 s after for the p50, and 13.00 and 8.24 s for the p99. Both lie within the range of the runs before, and both commits got faster from run to run.
So these runs show neither a cost nor a gain. That needs the drill alone on 32 cores.
