# A contract verifies today's proofs, with keys in pages that epochs share

[The bridge's page](../../../ethereum/bridge/README.md) has the figures that users need. The target was 400,000 gas for a proof among 600, and **it is missed:** by 3% for a quick proof, and by 19% for a ruling.

## The problem

A first contract took 605,000 gas for a ruling, and 42 million for any change of validators. The EVM has no BLAKE3, and a proof names a third of the validators as absent, whose keys must be added one by one.

## The floor

For a quick proof with 199 absent. The floor is calculated from the prices of precompiles and instructions.

| part | floor | built |
|---|---|---|
| The transaction and its data | 31,000 | |
| The pairing, and hashing to the curve | 117,000 | |
| 199 additions, and reading seven pages | 191,000 | 201,000 |
| BLAKE3: 8 compressions, and 18 for a ruling | 5,200 each | 6,100 each |
| Finding the table | 5,000 | |
| **A quick proof; a ruling** | **386,000; 445,000** | **411,000; 477,000** |

So no contract reaches the target for a ruling in this format. For a quick proof it would take bytecode written by hand, which nobody could review as Solidity.

**The real cause is that a proof has the least quorum.** With all signatures it takes 210,000. Validators cast those votes anyway, so a backer that went on adding for a moment could serve such a proof to bridges.

## What was tried

Measured on anvil, as whole transactions, unless marked as calculated. The three middle steps were made at once, and are told apart by measuring the keys and BLAKE3 alone.

| step | quick | ruling |
|---|---|---|
| Keys stored as the precompile takes them, `clz` over the bitmap, unrolled rounds | 440,000 | 512,000 |
| Each sum is written just before the next key, so a page is copied once and no key by itself | −11,000 | the same |
| BLAKE3 reads its message from fixed addresses: 7,470 to 6,320 a compression | −9,000 | −21,000 |
| Hashing to the curve in assembly, and the rest of that rewrite | −5,000 | +2,000 |
| The best of a dozen orders for the rows of `mix`, a shorter argument, and copying only up to the last absent key | −4,000 | −6,000 |

| rejected | why |
|---|---|
| Straight-line rounds, or half a mix in each call | 6,440 and 7,130 a compression. The compiler shuffles its stack |
| Loading the message's words inside `mix` | 6,900 to 9,200, since the compiler no longer folds the addresses. Loading them in the caller overflows its stack |
| Seven compressions side by side, with chaining values from the caller | About 4,500 each with the hints (calculated), for far more code |
| Stored sums of each two or three keys | 393,000 or 380,000 on average (calculated). But the worst bitmap costs more than today, and storing takes 1.5 or 2.3 times the gas |
| A threshold signature over a Keccak tree | 164,000 in a prototype. It trusts the key ceremony, and is a new duty for validators |

## Changes of validators

Storing 600 keys costs 31 million gas. So keys lie in pages that anybody has the verifier make, and an epoch only says which places it uses. A change of ten rewrites one page, and takes 13 million, most of it for BLAKE3 over all keys.

- Code that begins with a zero can never run. We took that to mean that it can never be replaced, and let anybody deploy pages, [which was wrong](../../bugs/bug-4053-a-page-that-vanishes.md). No half-made epoch is ever stored.
- A page's maker can add keys of its own, such as the sum of all the others. So only places that were checked against the signed list may be named.
- Anybody may bring a change, and could scatter the keys to make every later proof dear. So the number of pages is bounded.

**Wrong guesses.** The first keys were to be the constructor's argument, but that may have only 49 kB. They now come in a second call, and until then the key would have been zero, for which a zero signature holds. `verify` refuses in that state.
And `follow` was meant to fit one transaction for every size. Among 1,024 it does not.
