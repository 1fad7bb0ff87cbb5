# Review of the host function `curve`

A model that had not written it gave it bad input, as a chain's owner could. It also read the glue, and the libraries' code that the glue calls.
[`ethereum/tests/curves.mjs`](../../ethereum/tests/curves.mjs) repeats the first three rows and the times. It calls a real confined worker, and has arithmetic of its own.

**It found no wrong answer and no panic, and [one flaw](../bugs/bug-2981-a-pairing-held-too-much-memory.md) in the bound on memory.**

| what was tried | result |
|---|---|
| 3,203 calls of the twelve operations. Coordinates that are not reduced or have flags, points off the curve, outside the subgroup or of small order, infinity in every place, and scalars of 0, the order and above. Sums of 1 to 4,096 terms that double and cancel, on both sides of each size at which the library changes its method. Pairings of up to 301 pairs. P-256 with an `r` that has wrapped, and digests of 0 and above the order. Every flag of a compressed point | All as schoolbook arithmetic says. A refusal leaves the output as it was |
| A byte more or less | Refused |
| The 2,853 of those that fit a transaction, through the node's EVM | The same answers. The node has other glue, but mostly the same libraries |
| 245 maps to G1 and G2, with the exceptional inputs and one whose image is infinity, against `@noble/curves` | The same points |
| Every operation at the bottom of the deepest recursion that the meter allows, with small and large frames. The library takes up to 288 kB of stack | The same answers |
| Places outside memory, lengths over the limit, an unknown operation | They trap, as the executor's tests already showed |
| Threads | None: `blst` has `no-threads`, and arkworks lacks `parallel` |

## Time

Each is the best of three runs on a busy Xeon, in ns for each fuel. Native code is allowed 1.5.

| | ns | | ns |
|---|---|---|---|
| P-256 | 1.1 | BLS12-381: additions and maps | 1.0 to 1.4 |
| BN254: addition and multiplication | 0.9 | sums | 1.5 for one term, 0.5 for thousands |
| pairings | 0.8 to 1.0 | pairings | 0.9 to 1.4 |
| KZG | 1.0 | | |

So the prices cover the work, with little to spare for a lone term. A run that overruns is interpreted, with the same verdict. The longest call that is left took 0.4 s, and its worker can be stopped meanwhile.

## Not tried

Only one x86 processor ran this. `blst` and `aws-lc` choose their assembly as they run, so ARM and processors without ADX take other code.
KZG was given only constant polynomials and false proofs. Ethereum's own tests, which pass, have the others.
