# What a later genesis believes of an earlier epoch

[Bug 1341](../../bugs/bug-1341-retired-keys.md) showed that a genesis and an old proof alone cannot tell a forgery from the truth. Yet a newcomer has only the newest genesis, and the proof that a server gives must be enough for it.

| option | verdict |
|---|---|
| Put each chain's arrival tip into the genesis file | Not built. Forged older siblings still verify, and the file must be fetched after the hand-over. |
| **Refuse earlier epochs,** unless the caller trusts them | Chosen as the default. It needs no format, and covers every version. Alone, it breaks what servers give for old blocks. |
| **Ids linked back from the arrival tip,** which the new state proves | Chosen. The old epoch need do nothing, so it also works after versions 1 to 3, after a revival, and across any number of epochs. It grows with the distance. |
| A Merkle root of all old relay headers | Not built. A path of 700 bytes would do for any block. But old versions keep headers for an hour, so it cannot cover them. Somebody must also keep every header's hash for good: 11 MB a day at four heights a second (calculated). |
| A quorum's signature on request | Not built. Each signer would have to walk the chain, so one read costs 401 walks. |
| Let `lattice verify` ask the network | Not built. It would no longer be offline. |

## What it costs

- Each chain that has arrived adds a leaf to the state's tree: 900 for 600 among 300 chains. A network's first epoch has none.
- An anchor takes one read for each descendant, which counts against the caller's rate, as a history page's do. Clients of the library ask for none.
- At first each request read them all again, so reading a chain's old blocks was quadratic. A server now remembers the headers. With about 400 descendants, among four on a busy machine, a validator's second and later answers took 11 ms where they took 120. Their 300 kB are the same.
- A client asks once for each chain's arrival tip, when it first meets an old proof of that chain.
- About 400 lines of Rust, and 45 of JavaScript.

## What is left

A server anchors 1,024 blocks, which is 100 minutes of a chain at 6 s, and every idle chain's tip. Earlier blocks need their own genesis, or `--trust-epoch`.
The format has no such limit, so whoever has the history can make a longer anchor. To cover all that validators serve, a chain's record could hand over every 256th id of its last two days. Those would be further leaves of the same kind, so verifiers need no change.

## Wrong guesses

The client first remembered every proven tip, [to notice a rollback](../consensus/halting.md). One forged proof with a high number would then have stopped a gateway for good. It remembers only its own epoch's.
