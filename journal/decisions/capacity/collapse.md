---
round: 2
topic: "Seeing the scale"
summary: "Thin links bring on a collapse on one machine, and the counts show that assignments fill the relay blocks."
---

# The collapse, on one machine

With 1,000 validators and 300 chains the network collapsed, and seeing that took many machines.
`scenarios/narrow-links.toml` brings on a collapse with 150 validators, on
[emulated links](../testing/emulated-links.md) of 50 Mbit/s. We did not rerun the large network, so we have not
shown that the two have the same cause.

## The figures before the pipeline is rebuilt

    lattice drill scenarios/narrow-links.toml --report report.json

These are single runs of the validator of commit f62fe12, on a quiet machine with 32 cores. All three
scenarios fail. The second column is `narrow-links` with ten times the rate, for 30 s.

| | `narrow-links` | at 500 Mbit/s | `wide-area` | `second-crash` |
|---|---|---|---|---|
| blocks final | **300 of 6,000** | 1,500 of 1,500 | 560 of 560 | 680 of 680 |
| wait, p50 and p99, s | for ever | 5.86, 8.09 | 1.68, **3.07** | 2.38, 34.72 |
| expected | p99 of 8 s | | p99 of 2.2 s | recovery in 10 s, took **15.01** |
| `accepted_s`, p99 | for ever | 7.82 | 2.94 | 33.92 |
| relay blocks, and the largest | 6, 2,097 kB | 35, 2,097 kB | 493, 108 kB | 188, 756 kB |
| Mbit/s out, mean and most | 2.9, 18.9 | 11.1, 41.4 | 18.6, 30.2 | 10.7, 16.9 |
| cores of all validators | 9.6 | 21.2 | 12.2 | 10.0 |

The stages of `wide-area`, in seconds until each is reached from the one before:

| | encoded | saved | included | drawn | approved | final | proven |
|---|---|---|---|---|---|---|---|
| median | 0.00 | 0.24 | 0.10 | 0.67 | 0.25 | 0.00 | 0.43 |
| mean of the slowest 1% | 0.02 | 0.67 | 0.20 | 0.79 | 1.04 | 0.00 | 0.43 |

Chunks that checkers fetch are 89% of its bytes. Without `[network]`, its p99 was 1.39 s in a run of 24 s.

## The cause, by the counts

The first 300 blocks were saved and included within about two seconds. Then the relay chain stood at
height 9 for a minute, and at height 10 for another.

| during `duration_s` | 50 Mbit/s, 120 s | 500 Mbit/s, 30 s |
|---|---|---|
| relay blocks sent between validators | 3,808 copies, 6,106 MB | 6,800 copies, 5,415 MB |
| their share of all bytes on the mesh | 97% | 88% |
| chunks and bundles | 174 MB | 512 MB |
| requests for a relay block that had not come | 49,111 | 7,598 |
| messages that the mesh dropped | 67 | 0 |
| claims among the bytes of all final relay blocks | 81% | 85% |

1. **Claims fill the relay blocks.** Each block draws about 59 claims of 219 bytes. For 300 blocks
   that is 3.9 MB at one moment, three times the bytes of the bundles themselves.
   The next relay block is as large as it may be, 2 MiB.
2. **Such a block cannot arrive in time.** The leader sends it to 12 relayers, and each of those to 11
   or 12 others. At 50 Mbit/s each step takes about 4 s, while all other links are idle. That is why
   the mean rate is only 2.9 of 50 Mbit/s. Neither the CPU nor the links as a whole are full.
3. **The same bytes are sent again and again.** The 6,106 MB are enough to give every validator a
   full relay block 19 times, yet the height rose by one. Validators that wait ask random peers for the
   block, and each one that has it answers with a whole copy, on the link that it needs for relaying.

The counts show the repetition. That the views end by time-out, and that each next leader then proposes
the same claims, is our reading of the code; the report does not count views. With ten times the rate
nothing collapses, though relay blocks still reach their limit.

The producers were short of open files for most of the collapse (2.4 million requests), which slowed
their retries. That cannot explain the relay chain's standstill, since its traffic is between validators.
