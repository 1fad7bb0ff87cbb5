---
summary: "Answers to clients in full: current answers, denials and signatures."
---
# Answers to clients

*This page gives the details of version 4 that [the manual](../../../docs/protocol.md) leaves out.*

Any validator may lie, so a client takes either a proof or the [signed word](#signed-words) of `faulty`+1 validators, of whom one is honest.

A *proof* ties a ruling to a relay header that a quorum finalized, and is [checked offline](../../../docs/proofs.md) against the genesis. With the ruling "final", it is the block's *finality proof*.
The header's state root proves in the same way what a chain's newest blocks and limits are, and how far each pending block has come.

## Current answers

A ruling never goes stale, but a state does, and no clock can show that a state is the newest. There are two ways to know.

A reader can send a random nonce, which the validator gets into a relay block. That block was made after the reader chose the nonce, so it misses nothing that was final then.

That takes a relay block. A quicker way is to ask every validator for the newest state of the chain that it may have helped to finalize.
Any quorum that finalized a later one shares an honest member with the quorum that answers. Gateways do this for posts, and the library for reads among up to 100 validators.

A validator that has seen no new relay block for 12 s may be cut off, so it refuses hand-ins and reads of its state.

## Denials

A client may act on "unknown" or "expired", so a validator says them only when it is certain, and otherwise "try again" (`validator/src/reads/absence.rs`).

A final block has *expired* once [the floor](../storage/argument-disks.md#keeping-a-chunk) has passed its ruling. Any other block is denied only when more than n−`data_chunks` validators answer this very question by saying that they lack its chunk.
That cannot happen while R3 keeps it. Silence never counts, nor does a validator that is repairing a loss.

Such a block is *unknown* if the validator still has every ruling since the genesis, and none names it. Once rulings have expired, the answer is "no record": the block was never saved, or is too old.

## Signed words

Denials, vouchers, lists and heights have no proof, so a client counts who gives them. It counts an answer only if that validator has signed it, for this very request.
So nobody on the path can speak for a validator, repeat an old answer, or change the question. They can only withhold it.

A request asks for that with 32 random bytes, as hex, in the header `lattice-nonce`. An answer that is JSON or empty, of up to 16 MiB, then has `lattice-signature`. In [the notation of proofs](../../../docs/proofs.md#encoding):

    request   = H("request", nonce [32], method string, path string, query string*, the header `lattice-header` as a string)
    question  = H("question", request, BLAKE3(the request's body))
    signed    = 0x0d, "lattice-relay", H("word", the genesis hash, question, status u16, BLAKE3(the answer's body))

The query is split at each `&`, without its empty parts, and the path has no proxy's prefix. The signature is Ed25519, by the validator's identity key, as hex.
The library does not check it on a proof, or on "try again". An answer without it counts as silence.

A hand-in is a stream with a large body, so it is not signed whole. Only `too-slow` counts against a block, and any other refusal is a reason to try elsewhere or to check the block.
A hand-in with a nonce in `lattice-run-nonce` ends with the line `{"overrun": {"detail", "signature"}}` in place of that refusal. It signs the status 422 and an empty body, for the question `H("overrun", nonce [32], the block's id)`.
A proxy's own refusal, such as 413, is reported and ends no delivery. Only `lattice submit` then gives up, and claims nothing.

Validators of genesis versions 1 to 3 sign nothing. So the library leaves such an epoch only on the proof of its closing.
It passes that epoch's denial on only if 12 validators of its own epoch, or `faulty`+1 if that is fewer, ask too and sign the same.
