# A second verifier, in JavaScript

Only our Rust could check a proof, and its format was stated only by that code. A page or a bridge had nothing to go by.

## Agreeing with `lattice verify`

- **The genesis is hashed whole.** Taking the hash from the proof would need only the keys. But the same keys may sign for another network, so the JavaScript restates every field of both versions, and of openings.
- **`JSON.parse` is not enough.** It rounds a `u64`, keeps the last of a repeated member, and reads `1e0` as 1. Values come from Momoa's syntax tree instead.
- **Vectors name the reason,** and not only the refusal. Otherwise a verifier that forgot a check could pass because another one caught the same file.
- **Most vectors are edits of a few files,** which keeps 538 of them in 256 kB. Forgeries with genuine signatures are put together by the specification, without the engine.

The two verifiers agreed on all of them at the first run. One model wrote both the vectors and the JavaScript, after reading the Rust. Nobody has yet built a verifier from the specification alone.

## Speed

The guess was 9 s for the proofs of possession of 600 validators. They took 17 to 19 s of CPU on a busy machine, although random weights already make them one product of pairings.

| option, among 600 | time | verdict |
|---|---|---|
| `@noble/curves` on one thread | 17 to 19 s | The library's default, once for each genesis |
| `mcl-wasm`, in a spike: keys 0.8 s, signatures 0.7, hashes 1.1, Miller loops 1.7 | 4.2 s, against 12.4 for the same steps in noble (60 validators, times ten) | Not taken. It gains a factor of three, but has global settings, needs an asynchronous start, and needs noble anyway for our hash's tag |
| Shares on Node's threads, which hand their parsed keys back | 5.0 s on 25 busy cores, for 32 s of CPU | Taken, in the command |
| Leave the check out if the caller gives the genesis's hash | 3.8 s, mostly to parse keys | Taken, as `checkedHash` |
| Never check | the same | Refused: one founder could then sign for all, and the verifiers would disagree |

An epoch remembers the last closing that led to each successor. So a second proof from epoch 10 takes 0.14 s, where the first takes 1.1 s.

As shipped:

| validators | the proof's epoch | `lattice verify` | `cli.mjs` | with `--checked-hash` | each further `verify` |
|---|---|---|---|---|---|
| 4 | 1 | 0.02 s | 0.7 s | 0.6 s | 0.06 s |
| 4 | 10 | 0.05 s | 1.4 s | 1.2 s | 0.07 s |
| 600 | 1 | 1.4 s | 5.0 s | 3.8 s | 0.08 s |
| 600 | 10 | 2.5 s | 5.6 s | 5.7 s | 0.14 s |

These are medians of three runs or more from the first genesis, in Node 20 on 25 busy Xeon cores. `cargo run -p lattice-protocol --example large_proofs` writes the files.
