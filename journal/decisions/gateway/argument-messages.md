---
summary: "The full argument for R20 and R21: messages, and who keeps them."
---
# Messages between chains

*This page gives the details of version 4 that [the manual](../../../docs/protocol.md) leaves out.*

Forced delivery would grow queues, so a receiver pulls its messages. Its bundle carries the sender's finality proof, and its checkers verify that. The relay chain sees no message, and a sender waits only while [its room](#the-room) is full.
A message arrives unchanged, at most once, and in order for its pair of chains. Only the receiver's rules can skip one.

A chain's *mailbox* has, for each peer, a count of the messages received and a Merkle tree of those sent. It lies outside the head, so no upgrade resets it. A *letter* is a run of messages with its proof.
Nobody should have to run a stranger's rules to find a message, so the bundle begins with an *envelope*: the parent's mailbox, the time, the letters taken, and what is sent and skipped.
Two bits say whether the producer left the time and the letters to its gateway. No rule reads them.

**R20. The relay chain checks what the bundle cannot show.** The block starts from its parent's mailbox. Relay time lies between the block's time and its expiry.
New receivers are registered chains, and the chain's limits fit the largest message. The letters' proofs are of this epoch, or for one day of the last, whose keys have not yet retired.

**R21. A valid block's envelope is true.** Beside R1:

- the header's `mail` matches the envelope, and its time is not before its parent's;
- each letter is proven final, is addressed to this chain, is its sender's only one, and starts at the count received;
- the rules receive or skip every message taken, send and skip exactly what is listed, and set the expiry;
- what it sends has [room](#the-room);
- the parent has a mailbox or the rules import a function for messages, so that only the owner can begin one.

Rules that use messages in a block without an envelope make it invalid. The envelope costs fuel and time, which are charged before anything is verified (`mail/src/envelope.rs`).

## Who keeps a message

A message is in its bundle for 24 hours. If it is not taken by then, these keep it, so that it has more than one copy.

| who | how much | beyond that |
|---|---|---|
| The sender's 20 *keepers*, which are validators | 32 MiB for each sender, with 52 bytes extra for each message | The sender waits |
| The receiver's gateway | 32 MiB from each of its `--senders`, within 256 MiB. Another 256 MiB on disk, which all chains share equally | The last letters of whoever has most give way |
| The sender's gateway, and its archives | All | |

### The room

**A block whose messages might not fit is invalid.** After the block, each of its receivers may have at most half of what the others leave of the 32 MiB. So a dead receiver gets 16 MiB, a second one 8, and live ones still have room.
The mailbox's *ledger* counts each message until a later envelope shows a *receipt*, which is the receiver's proven row. Gateways add receipts when the room is short, and each costs as much as an empty letter. A message whose reply would not fit is set aside.

Messages from earlier releases, and from the queue that a chain brings from one, are in no ledger, and can exceed the room. Keepers then give up no message that they have. Of the new ones they keep what fits, and the hashes of the rest, and the sender's gateway [says so](../../../docs/api.md#messages).
If all copies are lost, that pair's later messages wait until the receiver's rules skip the lost ones. No other pair is held up.

### Keepers

They are drawn by the hash of the genesis and the sender's name, and a revival keeps them. In a network of up to 20, all validators are keepers. If a third of a larger one is faulty, the chance that a sender has no honest keeper is below 2⁻³⁰.
At least every three hours, each reads from the receivers' mailboxes what they have taken, and the rest from the sender's bundles. It writes that to its folder `untaken`.

| route | answer |
|---|---|
| `/v1/chains/{name}/untaken` | For each receiver, how many messages were `sent`, `taken`, and `kept` of the rest |
| `/v1/chains/{name}/untaken/{to}?after=N` | A letter with the next ones, under a proof of this epoch |
| `/v1/untaken/{name}` | The hash of all that it keeps, which another keeper gets at `/copy` below it |

The sender's mailbox proves each message and hash, so a liar's copy can add nothing false. A keeper with a new disk, or of a new epoch, reads the bundles that are left, and copies from the other keepers or from the last epoch's.
Until over a third of those have given a whole copy, it denies nothing, and counts the sender in `chunks_missing`. The last epoch waits for that before it deletes its data. A reader calls a message lost only when two thirds of the keepers deny it.

### Proofs after a change of validators

A mailbox moves with its chain, and waiting letters need a proof of the new epoch. That leads from their messages to the root in the sender's newest mailbox, so it needs the hashes of all later messages.
Keepers therefore keep those too, and a lost message does not take the earlier ones with it. They have room for 200,000 hashes for each sender. Beyond that they keep one for each two messages, or four, and so on.
If a pair has a million messages beyond the room, a loss can so cost up to 7 more just before it.

### Mailboxes

Each block needs its parent's mailbox, so that of a chain's final tip never expires. Once the chain has been idle for 30 to 60 minutes, each validator writes it into its folder `mailboxes`, and serves it at `/v1/mailboxes/{root}`.
The relay state has the root, so any copy proves itself. A new disk copies it from a peer, and counts it in `chunks_missing` until then. A new epoch copies it from the last.
