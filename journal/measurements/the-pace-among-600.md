---
topic: "Load"
summary: "Three drills before and after the last changes of the pace. Waits are shorter, an overloaded network ends fewer blocks, and two drills still miss their limits."
---

# What the last changes of the pace cost among 600

[Those changes](../decisions/capacity/runs-thrown-away.md) were chosen in small simulations. So we played whole drills on the commits before and after them, in turns, on an otherwise idle virtual machine of 32 EPYC cores, with no warm-up.
The commits differ in other fixes too. These are all the runs, and times are in seconds. A second `cascade-heavy` of a33eabe7 was planned, but the machine's time ran out.

    cargo build --release
    target/release/lattice drill scenarios/NAME.toml

| `six-hundred-overloaded`, with `taskset -c 0-11` | from acceptance, p99 and longest | final of 1,200 | service, least and mean | longest gap between relay blocks |
|---|---|---|---|---|
| 57e10ceb | 58.3, **71.9** | 542 | 3, 3.2 | 21.1 |
| a33eabe7 | 30.3, **31.5** | 537 | 4, 5.1 | 7.4 |
| 57e10ceb | 42.2, **44.8** | 627 | 3, 5.1 | 9.5 |
| a33eabe7 | 30.2, **38.5** | 487 | 4, 4.7 | 5.7 |

All four missed the limit of 30 s, and the first broke the 60 s. **The cost** is that 1 and 22% fewer blocks were final when the drill ended. Service counts only those that were final while the load lasted.

| `cascade-heavy` | wait, p50, p99 and longest | longest from acceptance | recovery | p99 until saved |
|---|---|---|---|---|
| 57e10ceb | 16.0, 44.9, 55.7 | 42.1 | **39.8** | 36.3 |
| a33eabe7 | 9.8, 39.1, 40.6 | 39.6 | **32.6** | 30.2 |
| 57e10ceb | 13.8, 43.7, **61.7** | 39.0 | **31.1** | 32.0 |

All three missed the recovery of 30 s, and the last broke the 60 s from the due time. The new recovery lies between the old ones, so no gain in it is shown.

| `fetch-storm` | wait, p50, p99 and longest | cores |
|---|---|---|
| 57e10ceb | 6.9, 11.9, 12.0 | 20.9 |
| a33eabe7 | 5.8, 7.0, 8.8 | 18.8 |

Both passed. The first had a gap of 5.7 s between relay blocks, so we do not credit the difference to the pace.

No run finalized an invalid block. The changes stay: the promise is about accepted blocks, and those waited at most 39.6 s. One or two runs of each cannot show that they always will.
