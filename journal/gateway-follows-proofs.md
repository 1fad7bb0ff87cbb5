# A gateway follows its chain by proofs

**The problem.** A gateway learned everything by polling many validators.

- Each post waited for a third and one, who each consulted a quorum ([bug 180](bug-180-one-post-for-each-round.md)).
- Each block's inclusion was confirmed by a third and one: 200 requests among 600, or 2,000 a second at ten blocks.
- Idle, it asked for up to 75 statuses and 8 hints a second. Three hundred idle gateways took half of nine cores.

| option | |
|---|---|
| Keep the hints of four validators, and confirm only news | No new format, and posts would be quick. But inclusion and readiness would still take hundreds of requests, and hints have no order. |
| Prove a chain against the old state root | A spike did. The proof lists every chain, so it has 3.9 kB at 60 chains and 47 kB at 1,024. Its reader must also parse the state's private layout. |
| **A Merkle tree over the chains, whose leaves cover what clients see** | Chosen. A path has 9 hashes among 300 chains, and the verifier knows nothing else of the state. It costs each validator about one more hash for each chain and root. |
| Readers' nonces in relay blocks | They would make a *current* read cheap too. Not built: posts no longer need one. |

A validator holds a poll until the chain changes, or for 4 s. Each poll goes to a validator that is drawn anew, and the next never waits for the last.
So a liar can only sit on news, for 0.25 s on a busy chain and 2 s on an idle one. The proven tip also says which queued blocks are included, and a rising height says that the network runs.

**What a proof cannot show** is that its height is the newest. So the gateway still asks a third and one, for the greatest height that they can prove after consulting a quorum:

| when | or else |
|---|---|
| at its start | an empty disk could sign a sibling of a saved block |
| after a gap | a liar could choose any height that was missed |
| after a block ends badly | the replacement could lose to the same rival |
| after it told a reader of an included block that it did not know | it could contradict itself |
| before it refuses a post by the terms | a refusal is a promise |
| for a parent that it does not know, and for `current=true` | the poster may know more than the gateway |

**What it costs.** A post within about a round trip of a chain update can be signed under the old terms. The old polling also told a gateway which backers were down before it needed them, and it now learns that as the library does.
`/v1/status` is surveyed on demand, so that read takes a round trip or more.
