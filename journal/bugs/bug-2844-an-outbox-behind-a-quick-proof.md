# Bug 2844: an outbox misses a block that its gateway has just called final

**Fixed:** the outbox waits for the ruling on its chain's tip. The case `renewed_silence` shows it every time.

A chain's first block has a mailbox and sends nothing, so it gets a quick proof. `/outbox/{to}` just afterwards answers 200 with no bytes, and two seconds later with the 753 bytes of its proof of silence.
The outbox goes by the ruled tip, although that gateway has told of a later one (P211, P316). Importing the empty answer gets 400. No message is lost.
