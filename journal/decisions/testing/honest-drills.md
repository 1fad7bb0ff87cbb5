# Drills score each class, under a stated genesis, through gateways and with fixed work

## The problem

Four things let a drill pass a network that users would find wanting.

| a drill | what that hid in `mixed` |
|---|---|
| raised `least_checkers` until any load fitted | The genesis states 774 checkers for each validator. With the 15 of a 16-core machine, the registrar refuses the fifth of 69 chains |
| skipped the gateway | The fast class has a p99 of 2.6 s without it, and falls behind without bound through it |
| pooled all chains in one percentile | Of 1,740 blocks, 960 are fast and 60 heavy, so the p99 could leave out over a quarter of the heavy ones |
| timed the toy on our own engine | Nothing there, but a faster engine would only be given more rounds |

## The baseline

This is `mixed` without its `[hardware]`, on a232044, built for release. The machine had 32 cores of an AMD EPYC (Zen 3), and ran nothing else.

    sed '/^\[hardware/d;/^cores/d' scenarios/mixed.toml > m.toml && lattice drill m.toml

Waits are p50 and p99, in seconds. The first column is one run that also lacks `through`. The other three are all the runs through gateways.
In the last two the machine's host was busy.

| class | limit | no gateways | run 1 | run 2 | run 3 |
|---|---|---|---|---|---|
| fast | 2.2 | 1.94, 2.63 | 121, for ever | 128, for ever | 123, for ever |
| heavy | 3 | 2.77, 3.31 | 3.04, 3.50 | 3.53, 7.93 | 3.35, 4.24 |
| standard | 3 | 3.23, 3.55 | 3.38, 4.02 | 3.83, 6.69 | 3.70, 4.14 |
| quiet | 2.2 | 1.85, 2.37 | 2.35, 2.88 | 2.59, 4.52 | 2.48, 3.20 |
| fast blocks final, of 960 | | 960 | 553 | 548 | 554 |
| seconds between relay blocks | | 0.19, 0.30 | 0.19, 0.32 | 0.20, 0.47 | 0.20, 0.40 |
| event loop busy, mean | | 3.7% | 3.4% | 4.1% | 3.8% |
| cores: validators; drill and gateways | | 15.6; 0.5 | 15.5; 3.2 | 16.3; 3.7 | 16.4; 3.7 |
| CPU seconds spent waiting for the host | | 23 | 25 | 610 | 480 |

Every class misses its limit in every run. The other classes' blocks all became final, and the only broken promise was the 60 s.

The collapse is [bug 180](../../bugs/bug-180-one-post-for-each-round.md). A fast chain's gateway took a post every 0.38 s, and a block is due every 0.25.
A quiet chain's post took 0.57 to 0.61 s at the median, before the block had left. In run 1 its other medians were: saved 0.23,
included 0.05, drawn 0.57, approved 0.37, proven 0.47.

Two things flatter these figures still. The fitted pace is 150 ms, and `[hardware]` would give the default one. And the fast chains
carried only two thirds of their load, which spared the others.

## Fixed work

`chains/work/work.wat` updates random keys in a tree of 65,536 nodes, by recursion, and hashes each path. It is text, so it needs no
compiler, and no new compiler can change what a step is. A test pins its hash.

`experiments/work-anchor` timed it on the same Zen 3 machine, whose core is thereby the reference. Each cell is the median steps a millisecond of
15 fresh instances, and there were three passes.

| steps | pass 1 | pass 2 | pass 3 |
|---|---|---|---|
| 3,000 | 3,974 | 3,914 | 4,699 |
| 30,000 | 3,152 | 4,651 | 4,644 |
| 150,000 | 3,746 | 4,121 | 3,911 |
| 3,000,000 | 3,578 | 4,098 | 3,403 |

**The constant is 4,000.** A Zen 5 machine that was busy compiling gave 1,800 to 2,300 from 40,000 steps up, so a constant
taken there would have halved every load. Hashing the bundle comes on top of the steps.

A step costs about 3,900 fuel, and chains are registered for the 4,500 that cover the deepest path. So the cap of 2 × 10⁹ admits 110 ms, and
the target's standard and heavy blocks cannot be registered yet.

A producer must know each head, and 2 s of steps every 2 s would leave it no slack. So the parent head enters only after the steps, and the
producer makes several blocks at once, ahead of time. Leaving the head to the gateway would have put our engine's time into the wait once more.

## Other choices

- **`[hardware]` states the checkers that the machine has.** The ceremony's own default is 157 on any machine, which would make `cores` mean nothing.
- **A producer waits for each post's answer,** since that gives the id which the next post names as its parent. Posts without a parent
  could overlap, but are not safe to repeat.
- **It follows the chain's events.** A long poll for each proof makes the gateway ask the validators again for each, and `wait=final`
  withholds the id until the end.
- **Behind a link, a gateway runs from `lattice-rogue`,** as validators do. It is the same gateway with another pool of connections.
  A proxy would have copied every byte once more, and needed other addresses in the genesis.
- **The busy share is the time inside the loop's polls.** Timing only its handlers would miss the jobs that it polls.
- **With regions, a caller sends one byte ahead to name its region.** The receiver holds the bytes, and cannot tell a caller by its port.
  Letting the caller hold its answers for the whole round trip would have made one direction instant. Only a network of seven has been played so.
