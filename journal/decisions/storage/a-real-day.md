---
summary: "Proofs age by the relay chain's horizon, and the store's index is packed so that a day of it fits in memory."
---

# A real day

## The horizon

Proofs and verdicts aged by each store's running time, so a new disk asked all its peers which were over (`AskExpired`).
Now the relay chain's horizon says so. The broadcast, the running time and the store's runs are gone.

## The index

A day of the brief's load is 6.2 million chunks and 12.2 million proofs. A validator should hold it in under 1 GB.

| Option | Verdict |
|---|---|
| An index on disk, such as `fjall` | No. Stages are looked up synchronously, and the simulated disk could not test it |
| Fingerprints in place of keys | No. A damaged record could not be named, so not fetched again |
| One record for each ruling, found by either of two keys; packed columns; 256 shards | Chosen |

The first version took over 13 s of CPU to open, 44% of it in cache misses of the tables.
Recovery now touches each key's slot a few records ahead.

## Measured

The day is `crates/cli/tests/day`. The new disk is the simulation `a_new_disk_in_a_large_network_under_load`. Both are in the long tier.

- One run of the day, on a machine with a load of about 100: a start takes 19.4 s from the device and 17.5 s after a kill (target 10).
  `chunks_missing` is 0 after 52 s (target 90), and memory peaks at 863 MB (target 1,000).
  500 waits: p50 0.21 s, longest 0.73 s. Pruning took the disk from 2,431 to 2,312 MB. The test prints the times and does not assert them.
- A gateway of 16 validators under 1,000 readers: at most 110 MB and 1,177 open files. Blocks waited at most 3.1 s at p99.
- 300 idle gateways take 0.16% of a core and 26 MB each (`experiments/gateway-load`).
- A new disk among 100, simulated under the brief's load, in one run: it took 401 chunks to store 382, at 90 blocks a second (a day in 30 minutes needs 80).
  Blocks waited 2.5 to 3.0 s before, and 2.0 to 3.0 s meanwhile.

## What is left

- The start misses its 10 s.
- Not measured: a new disk among 600.
- A current read waits through stalled leaders for about 12 s. No test covers that.
