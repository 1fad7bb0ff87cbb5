---
round: 2
topic: "Keeping the code simple"
summary: "The validator is compiled once and not for each caller. With other changes, a release build takes a fifth less CPU."
---

# What a release build costs

## The problem

A release build was reported to take 35 CPU-minutes, and took 25 here. Every newcomer and every run of CI pays that.
We timed each call of the compiler, and added up the machine code in each library by where it came from.

We expected the dependencies to be the cause. But our own crates took 610 s of the compiler's 1,420, and
`cli` alone, which only parses arguments and prints, took 150 s. A generic function is compiled in the
crate that calls it, and so is the body of an `async fn`. `node::run` was generic over the drills' seams,
so the whole validator was compiled in `cli`, and again in `drill`. The gateway was compiled twice too.

## What was done

- `node::run` takes a boxed `Seams`, and `gateway::serve` returns a boxed future. Each is called once in a
  process, so this costs nothing at run time. Drills' liars now run the very machine code of an honest validator.
- The runtime depends on a benchmark harness and on OpenTelemetry, and Wasmtime on an interpreter and a
  printer. No feature leaves them out and we never run them, so they are not optimised. Neither are a few
  libraries that run once at the start.
- Most crates are compiled as one unit, which saves repeating inlined functions in each of 16 units. The
  largest stay at 16, because everything else waits for them.
- We use the same `reqwest` as the runtime does, and `wat` without components.
- A bare `cargo build` leaves out the simulator, which took 97 s. `cargo test --workspace` still tests it.

## Figures

Each is one run of `cargo build --release` into an empty target directory, with 10 or 12 jobs, on a machine
whose 32 cores were at a load of 35 to 70. The elapsed times are therefore rough, and the last row had the most load.

| settings | CPU-minutes | of which our crates | elapsed |
|---|---|---|---|
| before | 25.3 | 10.2 | 3.0 min |
| all of the above, but 16 units everywhere | 21.3 | 7.4 | 3.5 min |
| one unit everywhere | 18.8 | 5.8 | 5.7 min |
| **one unit, except for the largest crates** | **19.6** | 6.9 | 6.2 min |

That is a cut of 22%, of which 6 points come from leaving the simulator out. On two cores the CPU time
decides. With many idle cores, fewer units can make the wait longer, and `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16`
undoes that.

The old and the new binaries played `scenarios/smoke.toml` side by side, once, on the busy machine. Each validator
used 0.027 cores in both. The median wait was 0.28 s and 0.34 s, and the longest of 24 was 0.80 s and 1.08 s. At that
load we cannot tell this from noise, and we did not compare them at full load.

## What was left alone

`cranelift-codegen` is the largest part, at about 170 s. It compiles chains' rules, and the limits on modules
are fitted to its speed, so it stays fully optimised. So do `cli` and `drill`, which hold the producers whose
waits a drill measures. The other duplicate versions are either our dependencies' choices or take about 2 s each.

## A verifier's dependencies

Whoever only verifies proofs depends on `protocol`, which brought in 296 packages. The consensus engine's crate
was half of them, and verification used it only to decode a finalization. Without the feature `engine` there are 153.

We could have checked finalizations with our own BLS code, which needs only `blst`. We kept the library's check
and restated only the signed message, so that a verifier and the engine cannot differ on an odd signature.
The remaining packages come mostly with that library, which also defines which Ed25519 signatures are valid.

## The test command

At 7ae6f02, `taskset -c 30,31 cargo test --workspace` passed its 567 tests on two cores of a busy machine. Once built,
it took 4.8 CPU-minutes and 4 min 53 s. The explorer's test skipped itself in that run for want of Chromium, and then
passed alone on two cores in 5 s.
