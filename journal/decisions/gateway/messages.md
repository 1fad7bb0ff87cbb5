# Messages: the receiver carries the proof

## The problem

No token could move between chains, and rules could not know the time. The goals were that 99% of small messages are final on their receiver within 6 s at round trips of 100 ms,
and that sixty chains of 100 messages a block add at most a tenth to the wait. [The protocol's page](argument-messages.md) has the result.

The design was older than confined workers, chain proofs and epochs as they were built. These choices were made by argument, and only the chosen side was built.

## Where we left the design

| the design | what was built, and why |
|---|---|
| A row has only its tree's root, and an envelope brings the right edge of each tree that grows | The row has the peaks. Otherwise a gateway that loses its disk could never again send to a peer that it last wrote to over a day ago. It costs 32 bytes for each set bit of a count, in every bundle. |
| A chain's arrival in an epoch yields a new kind of proof, which validators keep | A chain proof with the tip's header. Both existed already, so the code of epochs gained one line. |
| `mail` is required of rules that import a function for it | A call without an envelope is invalid. That alone was too little: see [bug 740](../../bugs/bug-740-an-unwanted-mailbox.md). |
| A retry fetches the rival's bundle to compare bodies | The header has the body's hash, so "lost to its sibling" is never said of the same body, even after that bundle has expired. |
| `now` traps if `until_ms` is too late | The rules' least age sets `until_ms`, so the producer has nothing to choose. A worker has one mode: it records what the rules do, and its parent compares. |
| The gateway reads each sender's proofs | The same, after one poll for all senders. The library's wait for a proof holds three sockets, which is 3,000 for `--senders all`. |

## Options that were dropped

- **A hash chain in place of the tree.** Taking the start of a backlog under a later proof would need a hash for every later message.
- **Blocks without `mail` that leave the mailbox as it is.** They could come in parts. But an active chain's mailbox could then expire, and a gateway could not search a sender's blocks by their counts.
- **A pointer in each row to the last block that sent.** Walking back takes a fetch for each block, in turn, which is slower than a fast chain makes them.
- **Believing "no such row" of a third and one.** Each of 201 validators would rebuild the bundle. The gateway fetches it once instead.

## Figures

`testing/promises/mail_speed.py --validators 10`, with a release build of many codegen units. All ten validators and some 65 gateways shared seven cores.
Sixty chains each sent 100 messages of 100 bytes to ten others in every block, and followed `all`. The other run of each pair has the same bodies and no mail.
A ping runs from when the sender's block was due until the receiver's is proven.

| other work on those cores | blocks, pings | wait without mail: p50, p99 | with mail | pings beside that mail: p50, p99, most |
|---|---|---|---|---|
| not measured | 180, 18 | 1.08, 1.26 | 1.22, 1.39 | 2.8, 4.2, 4.2 |
| they were full before the run | 600, 120 | 1.11, 1.30 | 1.51, 1.83 | 3.4, 4.6, 5.0 |
| the same | 600, 120 | 1.12, 1.29 | 1.77, 2.17 | 4.0, 4.7, 5.1 |

**The 6 s held in these runs. The tenth is not shown:** p99 rose by 10%, 41% and 68%. Mail took the validators from about 2.4 cores to 2.8, and the gateways from 0.6 to 2.4.
We guess that the shortage of cores is the cause, since eight chains on seven validators gave 1.19 s without mail and 1.22 with. With 30 validators the seven cores
were overloaded: blocks had a p99 of 5.6 s, and pings 12.3 s. Nothing was measured on a quiet machine, or in a large network.

Each receiver's letter costs one validator a rebuild. Among 600, ten receivers would so add about a fifth to a block's fetches. If that matters, receivers could all ask
the validator that the block's id names, and share one rebuild.

## What the tests found

- A lost mailbox could not be restored by posting the last bundle again, once its parent's proof had expired. The gateway now takes that parent from the tip's header.
- A message could make the rules send to a chain that is not registered. The rules then passed, the block was refused, and every later try took the same message. That was found by reading, and such a sender is now set aside.
