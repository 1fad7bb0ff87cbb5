# A host with hundreds of validators batches its work, and a small network skips its collectors

**The problem.** `six-hundred` took 14 to 30 s against its 8, on 28 to 30 cores against an aim of 20. `mixed` was 0.3 to 0.6 s over in each class. [The last round](cpu-fourth-round.md) had made only local savings.

All runs here were on an otherwise idle virtual machine of 32 AMD cores. **Each is one short run,** so none shows that a whole scenario passes three times of three.

## `six-hundred`

A profile with call graphs, of the same chains among 70 validators on a busy Intel machine, gave these shares of a validator's own process.

| share | what |
|---|---|
| 22% | the BLS sums in a relay block's certificates |
| 18% | four single checks for each relay block: notarization, intents, finalization and beacon |
| 11% | signing |
| 9% | the mesh and its system calls |

**The wrong guess** of the last round was that pairings are a fifth. All BLS together is over half. A profile of all 600, slowed down on seven cores, never got past its start.

All the changes hold only on a host with eight or more validators for each core. Elsewhere they would cost time and gain little.

- **Chunks are written in batches,** at most every half block time, and up to 400 ms apart. Each write takes two syncs and about ten changes of thread.
- **The event loop shares the runtime's thread.** There it has no core of its own anyway.
- **Freed memory is kept,** in two arenas.
- **A backer waits one batch for the last availability votes,** since certificates with all signers share one pairing.
- **Large bundles come as parcels too,** if the whole network is on that host.
- **Verifying gives way to collecting.** One collector must read 400 votes and send 600 copies, while hundreds of others still verify the block. Their threads now have a lower priority.
- **The fitted block time is 1.4 s,** and not 0.75 s, beyond 16 validators for each core. This is a setting and no saving: it buys fewer relay blocks.

These are 30 s of load. Each row keeps the changes above it.

| | p50, p99, s | cores | |
|---|---|---|---|
| parcels and the agenda only † | 13.2, 25.9 | 31.0 | 182,000 changes of thread a second |
| batches, and the shared thread | 8.1, 12.5 | 30.7 | 134,000 |
| kept memory, and a block time of 1.2 s | 5.8, 8.6 | 28.8 | page faults 184,000 → 118,000 a second |

† This was the first run on a fresh machine. It had 8 cores in the kernel, where the others had 5, probably because the machine's memory had never been touched. So **it flatters the next row.**

**No run of the code as it is has passed yet.** The wait for the last votes, large parcels and the lower priority were played only together with spare voters, so they have no figure of their own.
The lower priority seemed to matter most. The step from 1.2 to 1.4 s should save one core, by calculation.

**Twenty cores are missed.** What is left is mostly a signature, a check and a few messages for each block at each validator.

| not built | estimated gain |
|---|---|
| Collectors send a witness that spares each verifier the final exponentiation | 3 to 6%, for new cryptography and 3 ms more in each round |
| Lines precomputed for the generator, in a Miller loop of our own | under 2% |
| Availability votes go to one backer, who tells the others | 2%, for a hop |

### Spare voters were not kept

A false sum is stopped if all honest validators among a fixed 400 refuse it, since the other 200 and all liars are no quorum. So in each view a third of the voters could skip the largest item of the profile.
Unlike [a private sample](../decisions/approval/summed-approvals.md), that has no odds. [We built it](../../experiments/spare-voters/README.md) for crowded hosts only, to leave real networks their slack. That was wrong: only drills are so crowded,
and a drill must skip no signature check. As a rule for everybody it has two costs. With more than a third lying, a forged sum could pass, where that takes a quorum now. And honest spares would vote for a forged block and not complain,
so its leader could stall for the whole deadline.

## `mixed`

Its wait is about 28 hops of 50 ms, and the real ones take nearer 58. So the median of a small block was 1.9 s, and slow start made the tail.

| | load, s | p99: fast, heavy, standard, quiet | the fast class's median | cores |
|---|---|---|---|---|
| before | 30 | 2.60, 2.83, 3.39, 2.23 | 1.90 | 15.0 |
| [a warm mesh](../decisions/network/warm-mesh.md) | 30 | 2.42, 2.67, 2.74, 2.19 | 1.92 | 16.2 |
| and votes to everybody | 30 | 2.22, 2.48, 2.75, 2.06 | 1.72 | 21.4 |
| and three warm connections to each backer of a fast chain | 48 | 2.199, 2.55, 2.87, 2.15 | 1.58 | 21.5 |
| the limits | | 2.2, 3, 3, 2.2 | | |

**The last run passed with nothing to spare.**

| the stages' medians, s | before | after | hops alone, after |
|---|---|---|---|
| saved, and the producer told | 0.33 | 0.26 | 0.20 |
| included | 0.08 | 0.07 | 0 |
| drawn | 0.59 | 0.49 | 0.30 |
| approved | 0.38 | 0.33 | 0.15 |
| proven | 0.47 | 0.36 | 0.25 |

**Votes to everybody** should save seven hops, which is 0.35 s. They saved 0.2 s, and cost each validator a twelfth of a core. We think that the rest goes in waiting for a core, since 64 validators add up the same votes at the same moment.
At first they held under overload too. On a simulated host with far too little CPU, accepted blocks then took 77 s, and `accepted_blocks_end_within_a_minute_if_the_event_loop_is_free` failed. So an overloaded validator goes back to the collectors. The runs above are from before that.

**A fast chain's hand-ins overlap,** so most of its blocks found the one warm request taken. They went the cold way, which asks first. And since padding waited for a pause, a new group was never warmed.

## No passes over all pending blocks

Each relay block made a validator age every ticket and visit every block twice. Tickets now have an agenda, and are looked at when the ceiling reaches them, when a team joins, and once a second.
Blocks that were called late have an index. `approval/scaling.rs` counts the visits among 4 and 120 chains. We did not time this alone.
Each relay block still copies the map of pending blocks, and passes over all chains for their tree and their rules.

## One uploaded copy was not built

Three copies of 5 MiB take 252 ms at 500 Mbit/s. One copy in thirds takes 84, and then a hop and 56 ms more between the backers. So it gains 62 ms, or 118 if backers pass bytes on as they come, and 6 to 34 ms at 1 Gbit/s.
That needs warm connections between the backers, with a window of 1.7 MB. On the cold ones of a large network it would lose six round trips. All this is calculated.
