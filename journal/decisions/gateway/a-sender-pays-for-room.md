# A sender waits when its keepers are full

## The problem

[Keepers](who-keeps-a-message.md) had 16 MiB for each sender, and nothing bounded what it sent. So a message beyond that had one copy, and later ones could push out an expired one ([2560](../../bugs/bug-2560-a-message-on-one-disk.md)).
Disks are finite, so either a message can be lost or a sender can be made to wait. The promise that a sender never waits had to go.

## Options

Only the last was built.

| option | why not |
|---|---|
| A new gateway disk copies its outbox back, and keepers evict as before | It leaves one copy, and none for a sender without a gateway. |
| The relay state counts untaken bytes, and refuses the block | It alone would bind a hostile producer. But headers would state bytes for each sender and receiver, a skip knows no bytes, and the two chains of a pair change epochs at different times. So it needs counters for up to 1,024² pairs in the state. |
| Backers refuse | Two lying backers pass it anyway. A block that has got 200 would hold up its whole chain, for good if the receiver is dead. |
| The producer asks the keepers whether they are full | Their account is up to three hours old, or 9 GB at full speed. And liars are half of the twenty for 9% of senders, whom they could stop (calculated). |
| **The producer reckons it, from proofs** | A producer that ignores the rule can lose its own new messages. It cannot touch a kept one. |

## How it reckons

It remembers the bytes of each block that it has seen, by the hash of the pair's log, so a small sibling cannot stand for a large one. Any other message counts as 256 KiB.
Only when that bound does not fit does it read the receivers' final mailboxes, and then the sizes of what they have not taken. A pair that keeps up causes that once in 16 MiB, and once after a start.

One limit for the whole sender would let one dead receiver stop all its messages, and a fixed share for each of 1,024 would be 32 KiB. So a receiver may take half of what the others leave.
The room was doubled to 32 MiB, so the first dead receiver gets the 16 that it had. Seven in a row got 67, 33, 17, 8, 4, 2 and 1 messages of 250 kB.

A hostile chain could fill its share with replies and then stop every block that takes its messages. So a message whose reply has no room is set aside, like one on which the rules trap.

## What it costs

- A validator may need 1.4 GiB for 1,024 full senders among 600, where it needed 0.7 (calculated).
- A pair has at most 16 MiB on its way, counting queued blocks.
- After a restart, over 64 queued messages of unknown size hold back further ones until they are final.
- `lattice submit` remembers nothing, so it reads the receivers' mailboxes whenever its chain has ever sent over 64 messages.
- No format has changed. The product gained about 370 lines.

## Validators enforce it

The reckoning bound only honest producers. These ways to bind the others were weighed, and the last was built.

| option | why not |
|---|---|
| A grant of message bytes from the meter | A rate bounds nothing that a dead receiver never takes |
| One counter for each sender in the relay state, which receivers' headers lower | A skip knows no bytes, so a hostile receiver could stop an honest sender for good. A block that has got 200 could be refused |
| Keepers attest what is untaken | Liars are half of some senders' twenty |
| **A ledger in the sender's own mailbox, and receipts in its envelopes** | It is part of R21, so the producer knows the verdict before it signs. No header and no relay rule changes |

The ledger has runs of at least 1 MiB, so a pair has at most 17, and a receipt can leave up to 1 MiB counted that was taken. Letters are not used as receipts, or two gateways that take the same messages would make different mailboxes.
An envelope that sends nothing has the same bytes as before. One that sends without counting is valid only within the queue that its chain has brought from an earlier release, since those blocks were confirmed. The producer's own reckoning stays, as it alone counts those.

## What remains

- An old producer can have overfilled the room, and a hostile one can within that one queue. `only_copy` then counts the messages without a keeper.
- Whoever can make a chain send to many dead chains can shrink what is left for the others. Twelve full ones leave about 4 KiB.
- A backlog beyond 16 MiB from an earlier release stays as it was.
