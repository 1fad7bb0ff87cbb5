# A gateway follows its chain by proofs

**The problem.** A gateway learned everything by polling many validators.

- Each post waited for a third and one, who each consulted a quorum ([bug 180](../../bugs/bug-180-one-post-for-each-round.md)).
- Each block's inclusion was confirmed by a third and one: 200 requests among 600, or 2,000 a second at ten blocks.
- Idle, it asked for up to 75 statuses and 8 hints a second. Three hundred idle gateways took half of nine cores.

| option | |
|---|---|
| Keep the hints of four validators, and confirm only news | No new format, and posts would be quick. But inclusion and readiness would still take hundreds of requests, and hints have no order. |
| Prove a chain against the old state root | A spike did. The proof lists every chain, so it has 3.9 kB at 60 chains and 47 kB at 1,024. Its reader must also parse the state's private layout. |
| **A Merkle tree over the chains, whose leaves cover what clients see** | Chosen. A path has 9 hashes among 300 chains, and the verifier knows nothing else of the state. It costs each validator about one more hash for each chain and root. |
| Readers' nonces in relay blocks | They would make a *current* read cheap too. Not built: posts no longer need one. |

A validator holds a poll until the chain changes, or for 4 s. Each poll goes to a validator that is drawn anew, and the next never waits for the last.
So a liar can only sit on news, and each one that is drawn in a row costs 0.25 s on a busy chain and 2 s on an idle one. The proven tip also says which queued blocks are included, and a rising height says that the network runs.

**What a proof cannot show** is that its height is the newest. So the gateway still asks a third and one, for the greatest height that they can prove after consulting a quorum:

| when | or else |
|---|---|
| at its start | an empty disk could sign a sibling of a saved block |
| after a gap | a liar could choose any height that was missed |
| after a block ends badly | the replacement could lose to the same rival |
| after it told a reader of an included block that it did not know | it could contradict itself |
| for a post that is no part of [a burst](../../bugs/bug-325-gateways-in-turns.md) | it could sign a sibling of that producer's final block |
| before it refuses a post by the terms | a refusal is a promise |
| for a parent that it does not know, and for `current=true` | the poster may know more than the gateway |

The row about other producers came later (bug 325). The guess was that polls are quick enough. But both of an idle gateway's polls can hang on paused validators, and with two of seven paused, 12 of 103 posts to two gateways in turn were siblings of a final block. With that row all of 200 became final.

**What it costs.** A post within about a round trip of a chain update, or seconds if validators are silent, can be signed under the old terms. The old polling also told a gateway which backers were down before it needed them, and it now learns that as the library does.
`/v1/status` is surveyed on demand, so that read takes a round trip or more.

## Measured

Commits 7204fd1 and 4855afd, alternately and three times each, on a quiet machine of 32 cores, by [`experiments/gateway-load`](../../../experiments/gateway-load/README.md). Cells give the range of the three runs.
Bundles are new and uneven, up to 128 KiB, and the gateway runs the rules. Each post's head and each proof's block were checked. The readers' answers were only counted.

| 16 validators on 16 cores | before | after |
|---|---|---|
| ten posts a second: a post's p99, ms | 40 to 379 | 13 to 31 |
| an idle gateway, % of a core | 1.55 to 2.12 | 0.17 to 0.19 |
| 1,000 readers of the tip, for 8 s: reads a second | 2,207 to 2,340 | 13,493 to 14,106 |
| connections opened, theirs among them | 118,000 to 133,000 | 1,337 to 1,360 |
| the gateway's memory, MB; its files | 114 to 126; 2,138 to 2,301 | 61 to 62; 1,045 to 1,047 |
| a block's wait meanwhile, p99, ms | 3,234 to 3,879 | 346 to 348 |
| the same under 1,000 readers of a status | 1,993 to 2,606 | 339 to 346 |
| and under 1,000 who wait for a proof | 463 to 467 | 344 to 350 |

Without readers that wait was 355 to 391 ms. The first two rows are the proofs' gain, and the rest that of [sharing questions](../../bugs/bug-230-a-gateways-readers.md), whose parts were not measured apart.

**What a gateway adds.** `fast.toml` has 40 validators 100 ms apart, and four blocks a second. Through a gateway the median wait was 1.81, 1.71 and 1.76 s, and with the library 1.81, 1.77 and 1.76.
The p99 was 2.24, 1.99 and 2.02 s, against 2.10, 2.04 and 2.08. Before, no run through a gateway ended within the 60 s that it was given for 25 s of load.

**Among 600 on that one machine,** a post took 2.3 to 2.8 s before (0.5 a second), and 453 to 515 ms after (2.7 to 2.8 a second). **That misses the ten a second.**
A post now sends nothing before its answer. Its floor is one encoding and three syncs, about 5 ms above. The guess is that the rest is the gateway's wait for cores and a disk that 600 validators saturate.
Among 600 scripted validators, fifty posts of 128 KiB with a given head took 4 ms in the median. One took 402 ms, and the next slowest 12. That is one run of a debug build on a busy machine.
