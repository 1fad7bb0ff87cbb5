---
topic: "Load"
summary: "Small storms that take all that the registrar grants keep the 60 s, with room to spare."
---

# The registrar's bound

The storms' files state no `[hardware]`, so their genesis admits any load. And `relay/src/work.rs` prices neither signatures nor packets. So nothing showed that what the registrar grants ends within 60 s.

Each file in `scenarios/granted` has 31 validators with two cores each, and as many chains as the registrar allows. The tests in `sim/granted` check that one more is refused.
They give each validator a host with just those cores, on which signatures and messages cost CPU. Each row is one simulated run.

| storm | chains | what is used up | longest wait from the due time, s |
|---|---|---|---|
| `dispute-flood` | 29 | the worker | 6 |
| `cascade-heavy` | 6 | the worker | 10 |
| `fetch-storm` | 10 | 100 Mbit/s | 18 |
| `thin-links` | 23 | 20 Mbit/s | 9 |
| `small-blocks` | 66, with a block a second each | the worker | 6 |
| the same on one core, which is no test | 66 | the worker | 6 |

We had guessed that small blocks would break it, above all on one core. They did not, so no price was changed.

**Not shown.** The cost of signatures and packets grows with the network, and so does the number of false disputes. Nothing here was played among hundreds, or on real processes. So bugs 212 and 560 are not ruled out on true machines.
