---
summary: "At 71 blocks a second a view waited for its leader. Batching its checks and sparing it a broadcast took views from 0.65 to 0.40 s on 500 machines."
---

# The leader's load

**The problem.** At 71 blocks a second, relay blocks came 0.65 s apart, and four views in 42 s were given up. [The validators' own clocks](../../measurements/where-the-time-goes.md) showed that voters took 0.08 s for a block, and its leader up to 0.9.
Its two cores were full. It read 500 votes and about 1,500 entries, sent everybody the notarization and then its proposal, and verified more than a voter does.

| change | what it removes | by itself |
|---|---|---|
| A leader checks each chain's whole line of candidates in one batch, and their backings in another | Only a chain's first candidate was in the batch, so most blocks of fast chains took a pairing each | Counted in a test: one final pairing for a line of three, where there were three |
| Only the first backer widens a saved certificate | All three sent up to four versions, and the leader verified each that was wider | Candidates sent to leaders fell from 2.55 to 1.46 a second for each validator |
| The next leader's notarization goes with its proposal | 499 writes just before its block, and a round trip where a connection's window is one packet | In the reference, the block was held after 0.08 s and not 0.21, and notarized after 0.30 and not 0.35. Its blocks were smaller too |
| A small block goes with its leader's vote | 499 more writes, and the same round trip. Voters start on nothing before that vote | In the reference, the proposal was heard after 0.07 s and not 0.15, and views took 0.21 s and not 0.26. More views cost CPU: the signature threads took 27% more, on somewhat slower machines |
| The drill audits after the load | 0.15 cores of each machine. **This is a change of method,** and no gain of the product | The drill fell from 0.17 to 0.02 cores |

**We could not afford a run for each.** A drill among 500 costs 30 core-hours, so the last column has only what each change's own counter or step shows.
**The cost:** if all three collectors of a view fail, its notarization now comes with the next proposal or after a retry, and not at once. If the first backer is slow, voters pay about 0.35 ms more for its block.

## On 500 machines

One run each, in this order, on one set of machines. The build had the first three changes and the drill's, and also seats, the shortage rule and a milder test for being starved. The first column is of other machines.

| seconds | reference, before | with seats | without | light, before | with seats | without |
|---|---|---|---|---|---|---|
| p50 | 3.26 | 2.52 | 3.18 | 5.06 | 2.93 | 3.20 |
| **p99** | 4.00 | **3.18** | **3.74** | 11.07 | **5.14** | **7.03** |
| longest | 4.18 | 3.31 | 4.02 | 13.96 | 6.63 | 8.39 |
| p99 of fast, heavy, standard, quiet | | | | 11.5, 10.9, 10.5, 7.3 | 4.7, 6.2, 5.9, 3.7 | 7.2, 7.9, 6.4, 5.6 |
| by a quick proof | 100% | 100% | 100% | 70% | 99.5% | 98.6% |
| between relay blocks, p50 | 0.30 | 0.26 | 0.26 | 0.65 | 0.40 | 0.40 |
| and the longest | 0.83 | 0.90 | 0.91 | 2.90 | 0.90 | 2.19 |
| the leader builds | 0.01 | 0.00 | | 0.20 | 0.05 | |
| checks a block | 57 | 57 | 57 | 67 | 66 | 66 |
| a validator's cores | 0.29 | 0.27 | 0.27 | 0.61 | 0.71 | 0.69 |
| its Mbit/s out | 55 | 53 | 54 | 92 | 104 | 95 |

Seats gain 0.66 s of the reference's median and 0.56 of its p99, and the bursts' medians with and without them do not overlap. At 71 blocks a second they cost 3% more CPU and 9% more traffic, and the wait was shorter.
That run's gain of 1.9 s is probably mostly chance, since the other had one relay block after 2.2 s.

## Thought of, and not built

| idea | why not |
|---|---|
| Propose the rehearsal's block, and do not build again | With the batch, the last build takes 0.05 s, and it takes in newer entries |
| The next leader collects no votes under load | It still entered its view 0.04 s before the others |
| Ask for BBR on the mesh | It would hide slow start here, where the drill is root, and few operators get it |
| The second backer waits before it asks for quick votes | It would save a calculated 8% of the writes at 71 blocks a second. But a slow first backer would then be in the tail |
| Holders sync chunks at most every 25 ms | A calculated 0.03 cores, for 6 ms on every block |

**Our wrong guess** was that the collectors' rounds or the syncs were the limit. Each round takes 30 to 50 ms more than its hops, and a sync under 10 ms.
