---
round: 1
topic: "Bundles"
summary: "Rules run in Wasmtime under fuel, with a deterministic limit on the stack."
since: "**Replaced** by [interpreter](interpreter.md)."
---

# The executor

A verdict must be the same on every machine (R1), or an honest validator is punished for its
hardware. Earlier research chose wasmtime with fuel: 43 ms on a hash loop, against 140 for wasmi
and 38 native. It left four problems. Our figures come from
`cargo run --release -p lattice-executor --example costs`, on a shared and often busy machine.

## Stack depth

Wasmtime overflows where the native stack ends, which varies with its settings. Research offered
finite-wasm (3.2 times slower on recursion) and radix-wasm-instrument (6%, last released in 2024).
We wrote our own pass of about 130 lines instead, so that admission, rewriting and compiling all
read a module with one parser and one list of features. We did not time it against those two.

The usual size of a frame is its locals plus its tallest operand stack. That is not a bound: an
optimiser keeps values across a call rather than compute them again. With that formula, a test
function with 498 such values overflowed the *native* stack first. So a frame also counts every
value that the function computes. Large functions recurse less deeply for it; a small one gets
47,000 calls. If the native stack ever does overflow, that is a fault, not a verdict.

## Fuel is not time

This section and the next describe the first prices. [tenants.md](../capacity/tenants.md) has what replaced them.

Loads and stores cost 4, calls 8, division 16, and bulk memory 1 a byte (`prices.rs`).

| loop of | million fuel a ms |
|---|---|
| arithmetic, division, calls, long copies, `memory.grow` | 4.1 to 5.2 |
| short fills | 8.4 |
| pointer chase through 64 MiB | 0.02 |

This is a miss. Pricing evens out everything but cache misses, and a pure chase is still 250 times
slower for each unit: 10⁹ fuel could take 50 s. A price that covered it, about 1,000 a load, would
leave honest chains nothing. The defence has to be the validator's: a run is cut into slices, which
may be small, and may be dropped. (Our first chase seemed as fast as arithmetic. It had trapped
out of bounds before it began; the benchmark now checks how each run ends.)

Wasmtime looks at the fuel only at loops and calls, and reports an overdraft as zero left. We give
one unit to spare and treat zero as out of fuel, so the limit is exact.

## Compile time

Modules are refused by an estimate, never by a clock. The first estimate was instructions, plus
branches times variables. We then built the largest module of each nasty shape that it admitted:

| shape | compiled, first estimate | now |
|---|---|---|
| nested loops | cubic: 0.13 s for 400, 6.9 s for 1,600, and thousands more were admitted | 0.04 s |
| square roots, each with a NaN check | 30.5 s | 1.1 s |
| indirect calls | 5.1 s | 0.4 s |
| nested `if`s | 15.3 s (second estimate) | 1.6 s |
| a `br_table` of 70,000 targets | admitted, and the compiler refused it (second estimate) | refused |

The first estimate is in commit c4c158b. Now each kind of instruction has a weight, and the depth
of loops and the number of branches count squared. The worst of 19 shapes takes 1.8 s, and deciding
takes at most 17 ms. This is an estimate fitted to the shapes that we thought of, not a proof. A
validator must compile away from its critical threads.

## A fresh instance for each block

An empty run costs 0.025 ms, so we did not try wasmtime's pooling allocator. A 5 MiB toy block is
mostly page faults. Two runs of each, in ms:

| as it comes | `MADV_POPULATE_WRITE` | `MADV_HUGEPAGE` | both |
|---|---|---|---|
| 2.5, 2.4 | 1.8, 1.8 | 4.0, 1.9 | 1.8, 1.5 |

We populate. Huge pages gained little more, and were erratic. Each is one call in `run.rs`.

When the machine cannot give memory that the limits allow, the run ends in a fault. Wasmtime's
default is to answer -1, which would let the module turn our trouble into a verdict.
