---
round: 1
topic: "Aims"
summary: "We write only our own idea, and take consensus, cryptography, coding and WebAssembly from libraries."
---

# Libraries

We write only our own idea. The figures here are from research done before the project began
(one 2.3 GHz Xeon core, medians); the later journal files have our own.

| need | chosen | against | why |
|---|---|---|---|
| BFT log | commonware Simplex | Malachite, GRANDPA, AlephBFT | Malachite verifies each vote singly, about 1,200 a block; GRANDPA needs separate block production; AlephBFT is all-to-all. See [engine](../consensus/engine.md) |
| erasure code | commonware's Reed-Solomon, striped | polkadot-erasure-coding, reed-solomon-simd | a whole check of 5 MB in 21 ms, against 951 and 37. See [the coder](../availability/erasure-coder.md) |
| hash | BLAKE3 | SHA-256, Polkadot's trie | the root of 600 chunks in 6.1 ms, against 11.7 and 28 |
| rules | wasmtime | wasmi | 8.8 million fuel a millisecond against 2.9 |
| certificates | BLS, small signatures (blst) | small keys | signing takes 185 µs against 436, and every validator signs for every block |
| other signatures | Ed25519 | | 41 µs to verify; the same key authenticates the mesh |
| transport | TCP with commonware's handshake and cipher | QUIC | QUIC took three times the CPU for each byte on loopback. See [mesh](../network/mesh.md) |
| storage | append-only segments, group commit | redb, fjall | 1.16 times write amplification against 2.3 and 2.7, and 3 MB of memory against 381 and 134 |
| encoding | borsh | commonware-codec | canonical, and derived, so a new field cannot be left out of a signature |

## Changes of mind

- **schnorrkel** was to make the tickets. No VRF is fast enough for every validator to verify every
  ticket, so it is used only in the experiment that shows this ([tickets](../approval/tickets.md)).
- **blst is called directly** for receipts, beside commonware's wrapper of it. The wrapper adds
  voting keys one at a time and cannot batch certificates with different signers and messages. A
  saved certificate has at least 400 of 600 signers, so we keep the sum of all keys and subtract
  the absent ones.
- **marshal**, commonware's block store for Simplex, is not used ([engine](../consensus/engine.md)).

## Weighed when the crates were laid out

- **rustix** replaced our unsafe calls for signals, priorities, clocks and borrowed descriptors, and **zeroize**
  wipes seeds and the contents of key files.
- **procfs** would replace four lines, and **schnellru** a cache of 26, so neither is used.
- The simulated disk stays in `store`, although it can inject faults. A real validator runs the engine on
  one, because the engine's own journal must not reach the real disk.
