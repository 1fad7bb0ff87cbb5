---
round: 1
topic: "Bundles"
summary: "Our check is cheap enough to pay for twice Polkadot's number of checkers."
---

# One check, against Polkadot's coder

Is our check cheap enough to pay for twice as many checkers as Polkadot uses? We ran both coders
in one process, taking turns, on the same 5,242,880 incompressible bytes at 600 validators:

    cd experiments/erasure-vs-polkadot && cargo run --release

A check verifies each chunk's proof, rebuilds the bundle, and confirms the chunk root. It leaves
out the network and the chain's rules. Every result is compared with the original bundle.

CPU ms on one thread: the median of 15, and the range. The machine was busy with compilers.

| | lattice-erasure | polkadot-erasure-coding 28.0.0 | ratio |
|---|---|---|---|
| check, all data chunks | 8.2 (7.5 to 11.2) | 375 (360 to 527) | 46 |
| check, a quarter down | 17.2 (14.8 to 22.9) | 934 (897 to 1,600) | 54 |
| check, random chunks | 16.8 (15.2 to 21.8) | 1,003 (932 to 1,631) | 60 |
| encode, with all proofs | 16.9 (13.9 to 18.4) | 575 (560 to 632) | 34 |

So 60 of our checks cost about 0.5 s of coding, and 30 of Polkadot's about 11 s. Its coder also
rounds 200 data chunks down to 128, so each validator stores 40,962 bytes where ours stores 26,240.

To be fair to it:

- It gets its fast path when it has the data chunks, and is charged for 128 proofs, not 200.
- Most of the gap is the library that we chose, not code that we wrote. Earlier research had
  commonware's coder with a plain tree at 10 and 21 ms, without the proofs.
- Both are built with default features for the default CPU. Ours picks AVX-512 and GFNI at run
  time, so on an older processor the gap will be smaller. We did not measure by how much.
- This compares two crates, not two networks. A Polkadot node may fetch a bundle whole from its
  backers, which is closest to the first row.

The experiment links a GPL crate, so it is GPL itself and stands outside the workspace.
