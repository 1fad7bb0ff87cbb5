# Who keeps a message that nobody takes

## The problem

A script lost a final payment with one disk, under default settings. The sender's gateway got a new disk after the bundle had expired, and the receiver's had fetched nothing, since its `--senders` was empty.
The manual said that both gateways keep a message. The lost one also held up the pair's later ones, and after a change of validators it could strand earlier ones ([1528](../../bugs/bug-1528-a-message-before-a-lost-one.md)).

## The first plan, and what it leaves

The plan was only that every gateway keeps all letters to its chain. We went through its cases by argument, before building it.

| setting | copies after a day |
|---|---|
| The receiver's gateway runs | two |
| It is down for a day, starts late, or never existed | one |
| The sender uses `lattice submit`, and the receiver is down | none |
| The receiver's cap is full | one, and nobody is told |
| The receiver sleeps through a lost message and a change of validators | its own copies may be worthless |

A team that has not started yet, or is away for a weekend, is ordinary. Only validators are always there.

## Options

Only the last was built. The others' figures are calculated, for 600 validators and 1,024 chains.

| option | why not |
|---|---|
| Keep a bundle's chunks until its messages are taken | One byte pins 5 MiB, and chunks do not cross epochs. |
| The sender's gateway deposits letters with validators | It fails when that gateway is the one that is gone, or when there is none. Each new epoch needs it again. |
| Every validator keeps 8 MiB for each chain | 8 GiB each, and 600 rebuilds or copies of each such bundle. |
| `send` fails beyond a quota | It needs a new format, and rules that heed the error. A receiver could stop a sender that refunds. It is the only way to a promise without a bound, and stays open. |
| **20 keepers for each sender, with 16 MiB** | 34 senders and at most 0.7 GiB for each validator. In a network of 20 or fewer, up to 22 MiB for each chain. |

Keepers need no new rule or signed format. What they keep proves itself against the mailbox, whose root the relay state has.

**For 1528** they also keep the hashes of the messages that find no room. The bug's page had put that off because it needs a payer. The sender's room is one, and when the hashes outgrow it they merge in pairs, so the loss grows slowly.
A Merkle root of each old epoch's relay headers would renew a letter without any later hash. But somebody must then keep every old header's hash for good.

## Who pays

- **A hostile sender** can fill its own room, and no other. If every block of its sends a byte to a dead chain, its 20 keepers rebuild each of its bundles once, which its reservation bounds.
  If all chains did that at 71 blocks a second, each validator would rebuild 2.4 bundles a second more.
- **A pair that keeps up** costs one rebuild of each side's tip in a round, and of the few blocks whose messages are on their way. A validator looks at each receiver once for all its senders.
- **A gateway** asks one keeper of each chain with a mailbox whether anything waits, every three hours: 0.1 short requests a second at 1,024 chains.
  To follow them all as it follows its senders, it would verify every block's proof, 71 a second.
- **A stranger's letters** take only disk at a receiver, and at most an equal share of 256 MiB once others want theirs. Piles in memory, which the first plan would have used, let any chain take 256 MiB of every gateway's memory.

## Figures

Four validators as processes, in an optimized debug build on a crowded machine, once. One chain sent 300,000 messages of 74 bytes to twenty that took none.

| | |
|---|---|
| Kept whole | 133,160, and one hash for each two of the others |
| The file | 20.5 MB |
| A round with that file | about 0.4 s of CPU time, from two rounds |
| A letter from it | 74 to 103 ms, since the whole file is read |
| A gateway's question whether anything waits | 2 ms |

Blocks, proofs and the relay state have not grown, and no block waits for any of this. The product gained about 1,650 lines.

## Wrong guesses

- We took the receiver's copy to be of no use beside the keepers'. It is the second copy of a backlog from 16 to 256 MiB, so it stayed.
- The first test of 1528 filled the room with large messages and then lost a small one. That still fitted, so it was not lost at all.
- A keeper that was restored from a backup has an old relay time too, so its file looked fresh to itself. It now calls a copy whole only while it is current.
- Whether a copy is whole, and that a letter is the earliest, were first read from unsigned bytes. One proxy could then have spoken for all keepers.
- `change join` did not pass the room on to the next epoch. A case that needs its messages lost found them kept.
- Older cases of a gateway's own copies would have passed by the keepers', whatever the gateway did. They now run with `untaken_mib = 0`.

## What remains

[A later decision](a-sender-pays-for-room.md) removed the first three of these.

- Beyond the keepers' room, a message to a receiver without a running gateway has one copy, and the sender's archives. So has a chain's message to itself. `only_copy` says so.
- A message that once found no room is not fetched again when room comes free, even while its bundle lives.
- A sender that sends to many dead chains leaves each only an equal share, which can push out messages that were kept.
- With a third of 600 validators silent, about half of all senders have too few keepers left to deny a message. Readers then wait, and call nothing lost.
- A gateway needs up to 256 MiB more of its disk, which any chain can make it use.
- Keepers' rounds are not simulated, and no case has a lying keeper. Only false copies are tested, by changing each byte of one.
