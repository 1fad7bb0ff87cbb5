# The first release's network is sealed, and a successor starts from its snapshot

[Revivals](revivals.md) have replaced this.

## The problem

The genesis went to version 2, and nearly every format is going to change. A network of d7b9d78 could not be run any more, and its chains, tips, rules and
punishments would have been lost. That release has no way to end a network, and cannot be changed.

## Where the old state comes from

| option | why not, or why |
|---|---|
| Migrate each validator's disk in place | Validators stop at different heights, and a final block that few have seen could be lost. It also needs a frozen reader for six stores, and can harm the only copy. |
| Ask a third and one over HTTP | The API lacks the invalid blocks, the suspects and an upload's parts, and the result proves nothing to anybody else. |
| A small program built from the old crates | Every operator would need a third program. |
| **Read a certified snapshot with a frozen reader** | About 160 lines, since a sealed state has no pending block, and most of it is only hashed. Each validator checks it offline. |

The old API serves no snapshot, so the registrar reads one from a validator's files. The store's own code would write on opening, and will change.
A snapshot proves itself, so 40 lines that walk the records without any checksum are enough.

## Where the opening goes

It is in the genesis file, under one optional member. A first genesis keeps its bytes and its hash, so no seeded test changed its leaders. The state has no new
field: a validator reads inherited tips and evidence from its genesis. The price is a genesis file that holds every module in hex, once for each set of rules.
We did not measure that at the 64 MiB that quotas allow.

A proof's links are added by the API, and are neither stored nor sent between validators. A client replaces them with its own, since a liar could leave them out.

## Wrong guesses

- **A sealed, certified snapshot is enough.** It is not. After a seal is called off, chains go on, and the old snapshot still passes every offline check. A successor
  from it would revert final blocks, and a registrar could make that mistake simply by sealing again and signing before the next snapshot is stored.
  Both `sign` and `accept` now ask the running network.
- **Sealing changes only the fuel.** An order that names a block also brings forward waiting cuts of memory and bundles. So whole limits are noted, for each set of rules.
- **Teams empty their gateways first.** With the same validators and the same rules' hashes, a header keeps its id. So a queue is simply signed again. In one run
  27 blocks were queued, of which three were final already.
- **One function verifies every proof.** Then a liar could answer a validator's question about dropped ruling 1 with the old epoch's. `verify_ruling` stays strict.
- The frozen reader first hashed an upload inline, and not as a part of its own. Only the real old program showed that, and only because the test has a half-done upload.

## How long chains stand still

In one run of four validators on a busy machine, with two running toy chains and the payments chain, it was 57 s from the seal until a new block was final.
The seal took 1 s, and the wait for the old validator's next snapshot 44 s. That wait is the floor, at up to 64 idle relay blocks.

## What is left

- If the header or the rules' hash changes, queued blocks get new ids. `convert::signed_again` must then relink them, and the gateway must answer for the old ids.
- Changes of the validators: endorsement, closing, and chains that arrive one by one. Their links will need a certificate of the old set, and the keys that left and came.
- The test kills each command at growing delays. That is no power cut, and it may miss a narrow window.
