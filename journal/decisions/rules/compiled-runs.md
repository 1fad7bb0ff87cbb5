# Rules are compiled once that pays, and interpreted whenever that fails

**The problem.** Interpreted rules took 3.9 times as long as under Polkadot's settings. We [chose the interpreter](interpreter.md) because modules kept beating our estimate of the compiler's work, and they still do.

| option | time against the anchor | worst admitted module | |
|---|---|---|---|
| wasmi alone | 3.9 | 0.4 s, 44 MiB | too slow |
| Winch | 1.3 | 3.2 s, 383 MiB; 49 ns for a fuel | It would need the same limits, for slower code |
| Cranelift, once a quorum has voted that it compiled | 1.0 | over 20 s and 4 GiB; 224 ns for a fuel; overflows the native stack | Liars can veto or pad the vote |
| Cranelift within limits, or else wasmi | 1.0 | those limits | **chosen** |

The first three rows are from a spike. Since [a module counts its own fuel and stack](metered-modules.md), the engine is no part of the protocol.
So a clock may choose it, where a clock must never choose a verdict. [The protocol](../capacity/argument-capacity.md#workers) has the limits.

All hostile shapes get the interpreter's verdict, at 8 KiB and at 2 MiB. Of the 37 large ones that are admitted, 9 ran out of memory while compiling, 4 out of time, and the native code of one was given up.

## Speed

[The example `against_polkadot`](../../../experiments/engines/README.md) gives medians of 21 runs by the clock, in turns with the anchor, and checks each head.
Ours go through a worker's pipes, and the anchor's do not. The machine was a Zen 5 that others kept busy. The first pass had no huge pages.

| | anchor, ms | interpreted | compiled |
|---|---|---|---|
| The toy's loop | 105, 59 | 1.8, 1.7 | 0.93, 1.01 |
| 2,000 payments | 157, 131 | 1.2, 1.0 | 1.04, 1.03 |
| 1,200 revm transfers | 86, 100 | 3.4, 2.4 | 1.02, 1.12 |
| 100 swaps | 14, 15 | 6.9, 5.7 | 1.02, 1.06 |
| EVM arithmetic | 95, 112 | 7.3, 7.8 | 1.12, 1.14 |
| 20 pairings | 199, 236 | 9.1, 10.1 | 0.91, 0.99 |
| BLAKE2 | 36, 52 | 10.4, 9.6 | 1.01, 0.87 |
| Hash map and B-tree | 158, 158 | 3.9, 3.8 | 0.92, 0.97 |
| **Geometric mean** | | 4.4, 4.0 | **1.00, 1.02** |

The spike's blocks of swaps and arithmetic were lost, so these two were made anew. Arithmetic and pairings take over 3 × 10⁹ fuel, which no network allows yet.
The roofline is native code, which the spike put at 0.59. Most of that gap is the lack of wide multiplication.

## Small blocks

A worker that ran native code keeps to its chain, so a chain's block may need a new one, which takes 2.5 to 3.8 ms. That is why rules whose runs are under 5 ms are never compiled.
Milliseconds for a toy block with no work, in the same two passes:

| bundle | prepared and interpreted in the caller, as before | in a shared worker | compiled |
|---|---|---|---|
| 100 bytes | 0.04, 0.06 | 0.06, 0.10 | 0.05, 0.10 |
| 100 KiB | 0.15, 0.15 | 0.15, 0.31 | 0.14, 0.19 |
| 5 MiB | 3.1, 4.6 | 5.3, 5.9 | 4.8, 3.9 |

## What it costs

- Ethereum's rules take 1.6 to 3 s to compile, after 0.6 s of being interpreted. Each validator paid that again after a restart or an upgrade, until [bug 356](../../bugs/bug-356-six-hundred-is-slower.md) had rules compiled as they are registered.
- A drill's `cost_ms` is now time in compiled code, so the cap on fuel cuts a toy block at about 290 ms, where it was about 450.
- Wasmtime adds about 40 crates to the build of `cli`.

## Priority

Checks ran at niceness 10, which the kernel gives a tenth of a core beside a busy program. At the usual priority they get half.
But 600 validators on one machine would then starve each other's relay chains. A setting would have been wrong by default for one of the two.
So checks yield only if the checkers of all validators at one host could take every core. These shares are the kernel's weights: no drill has measured the gain.
