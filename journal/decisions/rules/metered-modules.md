# A module counts its own fuel and stack

**The problem.** The interpreter counted both, so its version was part of the protocol, and no [other engine](compiled-runs.md) could give the same verdicts.

| option | |
|---|---|
| Imitate the interpreter's count in compiled code | Its frames depend on its register allocation, and its fuel on which conditions it can fold |
| Pay for a whole function, loop or arm as it begins, as before | Fewer instructions are added, but skipped code is paid for. The B-tree took 3.6 × 10⁹ fuel, and the payments 4.8 × 10⁸ |
| Pay for each straight run | **Chosen.** They take 1.6 × 10⁹ and 1.8 × 10⁸, and compiled code is as fast as without fuel |

**What was valid stays so.** No price rose, and a frame counts no more than the interpreter gave it. Of 254,169 generated modules that both releases admit, 23,334 gave a head under d7b9d78.
All of those give the same head now, for no more fuel, and the releases admitted the same modules. Seven kinds of frame recursed at least as deep as before.
The exception is a function that has over eight operands waiting under one call, and recurses through a lower one to near the limit. It counts the taller for both.

**Admission needs no engine now.** It only validates and applies the caps, so no translator sees an owner's module in a validator's own process.

**The interpreter's memory.** A run reserves 48 MiB, of which the program may take 43. The meter's instructions broke that. The most that a hostile shape kept:

| | MiB |
|---|---|
| The first meter | 66 |
| Fuel stays in its global from call to call, and only a real jump's target begins a run | 37 |
| The same, with new shapes aimed at this meter | 73 |
| With wasmi's `indirect-dispatch`, whose instructions are shorter | **33** |

The interpreter went from 3.9 times the anchor's time to between 4.0 and 4.4. Its worst case suffered more: see [bug 280](../../bugs/bug-280-far-jumps.md).

**Wrong guesses.** We first counted each waiting operand as a vector, which halved the depth of tall frames. And a host function looked up its caller's memory, but a module can export a host function as `validate`, which then has no caller.

**Reasons.** Every rejection used to read "unreachable". The import `reject` takes a reason, and the SDK passes errors and panics to it. That added 2.5 kB to the payments module.
