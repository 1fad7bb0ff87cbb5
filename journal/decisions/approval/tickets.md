---
round: 1
topic: "Approval and disputes"
summary: "Tickets and approvals are made of hashes, which verify 40 times faster than VRFs and signatures."
since: "**Replaced** by [summed-approvals](summed-approvals.md)."
---

# Tickets and approvals made of hashes

## The problem

Claims and approvals are on the log, so every validator verifies every one: about 600 of each a second
at full load, and 3,600 at once when 60 chains are aligned. The design began with a VRF for the ticket
and a signature for the approval. Earlier measurements put that at over 20 cores for 600 validators.

## The options

`cargo run --release --manifest-path experiments/tickets/Cargo.toml`. Batches of 600, the fastest of 15
tries, on a busy machine (load 24 on 32 cores).

| | make, µs | verify, µs | bytes |
|---|---|---|---|
| schnorrkel VRF ticket | 123 | 111 | 106 |
| the same, batched | 123 | 55 | 138 |
| Ed25519 approval | 17 | 53 | 74 |
| the same, batched | 17 | 18 | 74 |
| hash-committed ticket | 14 | 0.71 | 218 |
| hash-committed approval | 0.09 | 0.09 | 26 |
| a book of 512 tickets | 243 | 47 | 586 |

A validator uses about one ticket in ten, so books add 0.9 µs and 11 bytes to each claim.

| one claim and its approval | verify, µs | bytes | 600 validators, full load | a burst of 3,600 |
|---|---|---|---|---|
| VRF and signature | 164 | 180 | 59 cores | 590 ms |
| the same, batched | 73 | 212 | 26 cores | 260 ms |
| hash-committed, with books | 1.7 | 255 | 0.6 cores | 3 ms, without books |

The second table is arithmetic on the first. Hashes win by 40 times, for a fifth more bytes. We did not
build one VRF proof for all of a validator's tickets at a height: it helps only when chains are aligned,
and leaves the approvals' cost.

In the whole state machine (`--example apply_cost`, same machine), applying a relay block and hashing
the new state costs 1.3 µs a claim and 0.4 µs an approval; an empty block costs 4 µs. What is left is
inclusion: 830 µs a block for three Ed25519 signatures and a batched pairing. At full load that is 5
cores for 600 validators, five times what claims, approvals and books cost together.

## Why the rules still hold

**R5, nobody can know or re-roll a draw.** The tranche is a hash of the ticket secret, the beacon and
the block id. A VRF gives one output for each key and input. Here the book does that job: the log
accepts one book for each validator and number, and only for blocks included after it. So all three
inputs are fixed before the beacon can be known. A liar may pick any secrets it likes, but without the
beacon none is better than another. It could write two books, but only the first on the log counts.

**R6, the bound.** Each of the 200 has at most one ticket for a block, uniform and independent, which is
all that the binomial assumes. A validator without a book has none, which only helps. An honest secret
has 128 bits and is hashed with its owner and serial, so an unclaimed ticket stays secret and no guess
serves two. For progress, inclusion waits for a quorum of books, which holds 201 honest validators.

**R9, evidence.** An approval is the preimage of a lock, the lock is under the book's Merkle root, and
the book is signed. Only the owner can make the three fit, so they prove to anyone that it approved that
serial. A claim reveals the lock and not its preimage, so claiming and then accusing frames nobody.

**What an approval does not sign is the block id.** It says "serial 7 is valid". That is safe because an
honest validator reveals it only for a serial that it has seen in a *final* state, and the log is never
reverted. A proof's ruling carries both id and serial, which joins the evidence to the block. The secrets
derive from the seed and the genesis hash, so a wiped validator has the same ones, and another network
has others.

## What it costs

Books are more state (350 KB for each 512 serials), one more duty, and one more reason for inclusion to
wait. A validator that was down when its book fell due has no tickets until its book lands.
