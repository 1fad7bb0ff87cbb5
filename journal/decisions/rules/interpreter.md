---
round: 3
summary: "Rules run in wasmi, so that admitting a module is preparing it. Hashes and signatures are host functions."
---

# Rules run in an interpreter

## The problem

For the second review running, a module beat our estimate of the compiler's work. On 53d84b8 we saw each of
the review's tests fail:

- Modules of 4.6 and 16 kB took 1,402 MiB to compile, where operators were told 256. The review killed every validator, at every
  start, with one of 66 kB.
- A module of 110 bytes was admitted and did not compile. One of 1.7 kB overflowed the native stack before the counted one.
  Neither could get a verdict, so a dispute never ended, and three such chains stopped an honest one.

An estimate is fitted to the shapes that somebody thought of, so a better one would lose to the third review. We wanted
admission to *be* the work, and that work to be in proportion to the module.

## The options

All times are CPU time on one busy machine. [The experiment](../../../experiments/engines/README.md) has the code and the raw figures.

| | Cranelift, as before | Winch, metered inside the module | wasmi |
|---|---|---|---|
| The worst preparation found | over 4 GiB for 9 kB | 3.9 s and 672 MiB, within the caps | 0.24 s and 52 MiB, within the caps |
| The toy, 10⁷ rounds | 65 ms | 65 ms | 157 ms |
| 1,200 Ethereum transfers, with a plain trie | 83 ms | 99 ms | **196 ms** |
| The same, overwriting hashes in copied branches | 83 ms | 96 ms | **180 ms** |
| The same, with leaves likewise, a hash table for the witness, and `memcmp` by words | 80 ms | 89 ms | 150 ms |
| The last, under the executor as it now is | | | 144 ms |

The transfers are from 1,200 senders to 1,200 receivers among 100,000 accounts, in a bundle of 1.5 MB. That is 200 a second at a block every
6 s, and a check should take at most 150 ms. Keccak and the recovery of keys are host functions in every column.

**We chose wasmi, and it has no margin at that rate.** It missed the mark twice, and met it only after we had tuned the module's trie.
The tuned trie was checked on these blocks alone, and not on Ethereum's tests. The 144 ms also leave out coding the bundle. A chain that needs more
must ask for blocks more often: with the second trie, 800 transfers took 115 ms. Winch has room to spare, but it takes sixteen times as
long to prepare its worst module, which is more than a view's whole deadline, and it would again put native code from strangers
into every validator.

## The design

**Admission prepares the module, and throws the result away.** [Plain caps](../../../chains/README.md#caps) keep that linear. They are checked first, so a refusal names one.
The cap of 2 MiB is on code, since data costs next to nothing. A machine that runs out of memory while preparing
aborts, because a refusal there would split the relay chain.

**One relay block prepares at most one large module.** That was nearly so already, but new limits had up to three kept modules admitted again. They now have only
their initial memory compared. Small modules can cost more for each byte: the worst has 16 kB and takes 49 ms, and five fit in a relay block.
Either way it is about 0.25 s of a view's 1.7 s, once for the leader and once for a voter.

**The compiler's thread, its accounts and its queue are gone.** A check prepares its program in its own slice. Ethereum's module of 1 MB takes 89 ms, against
144 for its block, so keeping programs pays for large modules. We keep those of 64 KiB and more, up to 4 MiB of modules, in one list.

**wasmi counts fuel and stack, but charges in advance** for a whole function, loop or arm, and can pause only there. Reading its source showed two ways to one endless slice. A
straight run of calls to the host has no place to pause, so each is followed by an empty loop. And a recursion could pay for long functions on its way down, and run them all on its
way up. So a function that calls gets one unused local for each 64 bytes of its code, and the stack holds only 16 MiB of code, and a pointer chase on the way up then made a slice of 0.19 s. A single `memory.grow`, `memory.fill` or
`memory.copy` still cannot pause, and is bounded only by the chain's memory: growing to 256 MiB takes 0.15 s, and touching that much for the first time 0.24 s.

Charging in advance also overcharges code that skips much. Ethereum's block costs 502 million fuel, where metering by straight runs counts 211 million. We took that over a meter of our own.

## Prices

`cargo run --release -p lattice-executor --example fuel 256`, and `--example instructions`. In nanoseconds for a unit of fuel:

| work | at our first prices | now |
|---|---|---|
| Ethereum's transfers; the toy | 0.29; 0.39 | the same |
| A pointer chase through 64 MiB; 256 MiB | 3.7; 5.1 | the same |
| Scattered loads and stores | 2.0 to 3.3 | the same |
| The slowest numeric instruction | 8.1 (`i8x16.narrow_i16x8_u`) | 2.9 (`f32x4.sqrt`) |
| BLAKE3, SHA-256 and Keccak, each at its worst length | 2.2, 1.4 and 1.7 | the same |
| Ed25519 and secp256k1, with dense scalars | 1.7 and 1.2 | the same |

Host functions are priced below the chase, to leave room for processors without instructions for hashing. We measured none such, and no aarch64. We keep
the analysis of chased loads, since without it a chase takes 154 ns for a unit. The default limit stays at 10⁹, and holds about 2,400 of those transfers.

## How it was checked

- `cargo test -p lattice-adversary --test shapes -- --nocapture` fills the caps with each of 39 shapes: the review's, those of the comparison, and a few against wasmi. Six are refused by a cap, and the others get a verdict.
- Of a million modules from wasm-smith, 186,225 were refused by a cap, and the rest got one verdict both whole and in slices of 1 fuel. They are small: the slowest was prepared in 2.4 ms,
  and the whole process took 61 MiB. So it is the shapes that test size. Modules with `externref`, which is forbidden, were not counted. `executor/tests/generated.rs` has the command.
- wasmi goes from one instruction to the next by a tail call, and one that was compiled as an ordinary call would let a loop overflow the native stack. We searched its 1,386 handlers in one
  release build for x86-64, and found none. No test does so for other builds.
- `lattice drill scenarios/every-owner-attack.toml --checkers 2` now has a chain for each admitted shape, two with the largest modules, and a restart of all three honest
  validators at once. Drills cannot kill the liar. We ran it three times, as the code changed. All 30 honest blocks were final each time, the slowest after 1.7, 1.4 and 4.0 s of the 10 allowed.

The constants come from trials, and not from a proof. No test makes wasmi run out of memory or panic while it translates.

## Wrong guesses

- We took a margin of a fifth, measured on a tiny state, to mean that a real state would fit. It cost 60% more for each transfer.
- We expected one hot spot in the trie. The profile was flat, and our first tuning gained 8%.
- We first gave the stack 512 KiB. The review's module, which recurses 1,000 deep and was meant to be valid, would have overflowed it, so it is now 2 MiB.
- We first let a run reserve 32 MiB beside its memory, as before. A module of nothing but `memory.grow` becomes 33 MiB of the interpreter's code, so it is now 48.
