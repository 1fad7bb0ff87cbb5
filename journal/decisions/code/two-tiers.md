# CI has two tiers, and the debug build costs a third less

## The problem

`.ci/run` took an hour, so it was rarely run whole on a final commit. At d7b9d78, building the tests took 53 CPU-minutes, and running them 31 more.
Cargo ran their programs in turn, and each waited for its slowest test. We wanted a landing check of 20 minutes on 32 cores, a long tier of about 30,
and `cargo test --workspace` in 20 minutes on four cores, with its build.

We timed each call of the compiler and each test. Every figure is one run, on 32 cores whose load was 30 to 150. So CPU times are good to about a tenth, and elapsed times are not given.

## The build

**We guessed that the simulator's 35 test programs were the cause, and they were not.** A small one took 4 CPU-seconds, and all together now take 45 to 63.
Our own crates took about 31 CPU-minutes, mostly for two reasons. Each program compiles the generic engine or store anew. And an incremental build splits a crate
into 256 units, each of which optimises its own copy of the inline functions that it calls.

| the gateway's library | CPU-seconds |
|---|---|
| 256 units | 38 |
| 16 units, incremental or not | 33 |
| **4 units** (measured without the incremental cache) | **23** |
| 1 unit, likewise; the wait is nearly twice as long | 19 |
| no optimisation | 10 |

| change | its gain by itself |
|---|---|
| The store's 11 test programs become one. | From 149 CPU-seconds to 37. About a third of that gain is the fewer units'. |
| Two tests of the engine on real threads become one program. | From 133 to 64. About half of that gain is the fewer units'. |
| The simulator's 35 become one. | Little in the build. Their tests now share the cores. |
| Our crates have 4 units. | With the first two rows, from 31 CPU-minutes to 20. Rebuilding after an edit to one test of the simulator takes 36 CPU-seconds, and not 27. |
| Dependencies have 1 unit. | A quarter to a third for wasmi, tokio and the runtime. |
| Procedural macros are not optimised. The profile for `"*"` had covered them too. | Not measured by itself. |

With all of these, the dependencies of three large test programs took 10 CPU-minutes. Adding our crates and the C code gives **about 34 for a whole build**.
Nine simulations ran 7% slower than before, which we cannot tell from noise and from other changes.

**Not optimising the dependencies that we never run was a mistake,** although the release build does so. It saved 18 CPU-seconds on criterion alone.
But below level 2 a crate reuses the generic functions that its dependencies have compiled, so ours called an unoptimised `u32::min` from `regex-syntax`.
The same nine simulations ran 17% slower. We found no such symbol in our release libraries.

The CLI's test programs stay apart. Merging them would save about a minute, but would run more networks beside each other on a small machine.

## The tests

Of 1,459 tests, 41 took half of the CPU time, and five more slept for 31 to 81 s. Those are now `#[ignore = "slow"]`. They leave `cargo test`, and the landing check still runs them.
This is how long the others take on four cores, **modelled** from each test's time. Tests on real time count with their elapsed times on the busy machine, so it errs on the long side.

| left out | tests | minutes |
|---|---|---|
| none | 0 | 15.8 |
| over 15 CPU-seconds | 24 | 12.1 |
| those, and the five that sleep | 29 | 10.2 |
| **over 10 CPU-seconds, and the five** | **46** | **9.3** |
| over 5 CPU-seconds, and the five | 88 | 7.9 |

`a_healthy_network` stays although it takes 33 CPU-seconds, because it shows a newcomer that the whole product works.

## The tiers

The plan was to run all tests with nextest. But CI must run the command that the README gives, and running every test twice buys nothing.
So `cargo test` has half of the cores, and the simulations and then the real networks have the other half. Nextest runs only the ignored tests.

The old script named each ignored test's program, and had missed two tests. Now filters divide the ignored tests, and one takes whatever is left. A step compares them with
the list of all tests, and with the `#[test]` functions in the source, since a file without a `mod` line is silently left out.
The long tier also gains the check of the mechanisms, and the cases of `testing/promises/cases.py` that CI did not play.

| | estimated from the figures above |
|---|---|
| `cargo test --workspace` on four cores, with its build | 19 minutes |
| `.ci/run` on 32 cores | 15 minutes: 6 for installs and builds, and 9 for the tests |
| `.ci/run long` on 32 cores | 30 minutes, mostly for the planted bugs, which are built in turn |

Those estimates are older than Wasmtime and rustls. The long tier then took 68 minutes and 8.5 CPU-hours, at a low priority beside other work, and over half of that CPU went to the planted bugs. The tests of `cargo test` took 20 CPU-minutes without their build. Four cores have not been timed.
