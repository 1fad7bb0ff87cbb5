# Peers rebuild for a new disk, and they choose the order

**The problem.** To restore a chunk, a validator downloaded its whole bundle. Among 600 at ten blocks of 5 MiB a second, a day is 4.5 TB for 23 GB of chunks, and three quarters expired first ([bug 9](../../bugs/bug-09-repairs-count.md)).

**The roofline.** Somebody must rebuild each block once. Shared among 600 at 50 Mbit/s each, that is 1.19 blocks a second each, or 20 minutes for the day. The asker then receives 150 Mbit/s.

| option, calculated for 600 | honest peers | a third helps nobody and asks for everything |
|---|---|---|
| rebuild alone, at 20 MB/s | 63 h | 63 h |
| a code in two dimensions | 200 GB to download, and five times the encoding for every block | |
| askers request, and each has a fair queue | 20 min | 67 h |
| helpers sweep, until nothing is left | 20 min | 4.4 h |
| **helpers sweep four rounds, and the asker does the rest** | 20 min | 128 min |

**The design.** A helper offers 16 blocks at a time, hears who lacks which, and rebuilds each once for all. Every chunk comes with its block's finality proof, so nothing is trusted. The inventories still decide when repair is done.

- Requests from the asker were the first plan. But it knows only two pages of its gaps, which cannot keep 600 helpers busy, or match the order in which they serve liars.
- Shares follow from a block's chain and number. From its id, a producer could give it four lying helpers in 81 tries. From its serial, each helper would have to read every record.
- The asker must not rebuild meanwhile, or it would download as much again. Each chunk from a helper makes it wait as long as its own rebuild would have taken, up to 10 s. So a trickle gains liars nothing.

**Measured** in the simulator, once each: 31 validators, 100 ms, 500 Mbit/s, and 1,000 blocks that count as 5 MiB. The tests are in `sim/durability/helpers.rs`.

| | blocks a second for each validator | chunks downloaded for each stored | lookups of proofs sent |
|---|---|---|---|
| before | 0.12, which is 3.7 at any size | 12.0 | 3,000 |
| honest peers | 0.95 | 1.001 | 0 |
| ten withhold, and wish for everything | 0.30 | 2.8 | 30 |

At 0.95 a day among 600 takes 25 minutes. The last row must not be scaled like that, since the asker's own part does not grow with the network. Take the calculated 128 minutes.

**Proofs.** A batch takes 256 numbers from all chains in proportion, so it spans few relay blocks, and each certificate is verified once, on a worker. That needed no index by height. The limit rose from 100 to 2,560 a second. Its gain in CPU time was not measured.

**Not measured:** 600 validators, a whole day, and real processes. Among 600 the asker verifies a certificate for each of 570 chunks a second, and each holder reads 190 old chunks a second.

**The price.** One liar can keep every honest validator's 50 Mbit/s busy, [now only within a ration](../../bugs/bug-1662-help-without-end.md). Helping pauses during an overload.
