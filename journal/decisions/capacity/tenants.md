---
round: 2
topic: "Closing the holes"
summary: "Workers, memory and the compiler are shared by chain, and cache misses cost fuel."
---

# A chain's costly rules hurt only that chain

A review showed three ways in which a chain's owner, with no malicious validator, could stop the
other chains. A pointer chase took 47 s at the default fuel, and since workers were shared between
checks and not chains, honest blocks waited 66 to 105 s. Paused checks kept their memory, and a
validator grew from 32 MB to 6.2 GB. An admitted module took 21 s to compile, again for every check,
and nothing was final for 76 s.

All figures here were taken on a busy machine: 32 cores at a load of 35 to 80, on which the
checkers' threads run at a low priority. Each is from one run.

## Worker time

Each chain has an account of real time in each of backing, approvals and disputes. We weighed three
rules, and built only the last.

- **The least served chain goes next.** This is round robin by slices. Sixty equal checks would all
  end at the last moment, which doubles the mean wait, and urgency would count for nothing.
- **A token bucket for each chain.** Chains that attack without pause use exactly their share, so they
  hover at the bucket's edge, and their older checks go before an honest one again and again.
- **Urgency decides among the chains that are within 500 ms of the least served.** Ordinary checks end
  inside that margin, so they still run one by one. Busy chains are kept 1 s above zero, so a chain
  that was idle goes before them.

Our first version of this failed `scenarios/hostile-owners.toml`: an honest block waited 14.3 s. A
slow chain that had been waiting for memory had used no time, so it was eligible, and its checks were
older. It could also bar the memory to later checks. A unit test shows the effect (425 ms in place of
at most 250), but we cannot say how much of the 14.3 s was the machine's load. Now a chain whose latest
check took over 500 ms goes after the others within the margin. Disputes are exempt, or a slow invalid
block would wait behind every false dispute.

What remains: each chain that looked quick until now can take 500 ms of one worker before an honest
check. And time is
read from the wall clock, so on a starved machine an honest chain can look slow.

## Memory

A run reserves its chain's whole limit before it starts. A queue for that memory would let three slow
runs hold it for minutes, so a check that finds no room evicts a slow chain's paused run. The run that
has come furthest is spared, and a slow chain evicts only runs twice as long as the one that it lost,
so slow checks still end. An evicted approval fetches its bundle again. Keeping the bundle would have
needed a second bound, for bundles of evicted runs.

That argument was wrong for backing. A backer declines a block whose run was evicted, so the doubling was paid for
with whole blocks, and the backers of one block lost different ones. Four chains that each reserve the cap saved 16
blocks in six simulated runs of `costly_rules`. A backer ends every run after 12 s, so a slow chain now waits for
another's backing run. The same six runs save 53 blocks, and between 5 and 10 each. Quick chains and disputes still evict.

## Arriving bundles

Each chain could have 20 MiB on its way to a backer, with no total. In a network of up to ten every validator backs
every chain, so 75 hostile chains could have taken 1.5 GB. There is now a total of 256 MiB. It is shared by chain and
not by address, since an owner can have many addresses. The chain that holds most gives up its oldest bundle.

That rule alone would let 75 chains with 3.4 MiB each keep out an honest bundle of 5 MiB for a minute at a time, since
the honest chain would be the one that holds most. So any bundle that has been arriving for 10 s gives way too. Evicting
the oldest at once was rejected without a trial: on a full link it would cut off the uploads that are nearly done.
Over 50 hostile chains that renew their uploads every 10 s, at about 13 MB/s for each backer, can still keep out the
largest bundles. The unit tests in `api/places.rs` cover the total and the 10 s, and no drill does.

## Fuel

A flat price that covers a cache miss would put a SHA-256 of 5 MiB beyond the default fuel, by our
estimate. A model of the cache inside the module would be exact, but adds about ten instructions to
every load, and we did not build it. A processor waits for misses one by one only when an address
comes from an earlier load. So `chase.rs` finds the loads whose results can reach an address, and they
cost 48 in place of 4. The surcharge is a run of `nop`s, which have a price and compile to nothing.
Memory beyond the first 8 MiB asks for huge pages, which halves the cost of a miss.

Seconds for 10⁹ fuel, from `cargo run --release -p lattice-executor --example fuel`:

| loop | 64 MiB | 256 MiB | 64 MiB, no huge pages |
|---|---|---|---|
| pointer chase (47 before) | 2.7 to 3.0 | 2.3 | 5.5 |
| the same through calls | 2.1 | 2.5 | 4.9 |
| the same through mispredicted branches | 1.7 | 1.9 | 2.8 |
| scattered loads and stores, and stores across pages | 0.8 to 1.4 | 1.2 to 2.2 | |
| indirect calls to 4,096 targets | 1.4 | 2.1 | 2.6 |
| subnormal products and quotients | 1.3 to 1.5 | 1.1 to 1.7 | |
| rounding floats (4.0 at a price of 1) | 0.8 | 0.7 | |
| division, bulk memory, `memory.grow`, wide calls | 0.1 to 0.4 | 0.2 to 0.6 | |

The worst is about 15 times an ordinary loop, where it was over 170. Page faults have no price: the
memory limit bounds them, and every loop above pays for them first. Honest code pays too. A payment
costs 3.6 million fuel, up from 2.9. The toy's rounds and `examples/checksum.wat` cost what they did.

## Compiling

The estimate now counts each value that a call, a branch or a signature carries, each local, and the
segments and globals that the compiler turns into code. Long constant expressions are refused. The
review's module is refused, and the worst of 39 shapes in `examples/costs.rs` compiles in 1.8 s, to at
most 10.5 MB. This is still an estimate fitted to shapes that we thought of, and the compiler's own
working memory is not bounded by a rule. The payments module costs 1.4 units a byte, so ordinary code
meets the limit at about 1.4 MB, well before the 4 MiB that a module may have.

That example also prints the process's peak memory. With the 39 shapes compiled one after another it was
221 MiB, in one run with glibc told to give memory back early (`MALLOC_TRIM_THRESHOLD_` and
`MALLOC_MMAP_THRESHOLD_` at 131072). Most of it stayed taken between compiles. An earlier run with three
compiles at once and the default settings peaked at 704 MiB, which includes making the modules from text.

Compiling has one thread of its own. It cannot be paused, so an honest chain's new module can wait 2 s
for each hostile chain that has used less of that thread.

## The attacks on a running network

Four validators with two checkers each, unless the row says otherwise. The review's scripts ran before
quick chains were put first.

| attack | an honest block's longest wait | largest validator |
|---|---|---|
| the review's pointer chase, 36 blocks at once | 0.5 s | 164 MiB |
| the review's slow compile, cut to 60 functions so that it is admitted | 0.4 s | 97 MiB |
| the review's 24 runs of 256 MiB at one backer | 0.6 s | 548 MiB |
| the review's 16 runs of 256 MiB, one checker (6.2 GB before) | not measured | 441 MiB |
| the review's two chains of slow valid blocks, with the last version | 0.6 s | not measured |
| seven hostile chains of all three kinds, one lying backer, first version | 3.7 s | 792 MB |
| the same, last version | 2.2 s | 705 MB |
| the same on ten validators with three lying backers, first version | **14.3 s** | 798 MB |
| the same, last version (`scenarios/hostile-owners.toml`) | 1.6 s | 772 MB |

`scenarios/every-owner-attack.toml` mixes all five kinds of owner, 31 chains in all, with strangers who opened
504,000 connections and one lying backer. It ran twice with `--checkers 2`, in development builds on a busy machine.
All 30 honest blocks were final each time. The slowest took 0.81 s and the largest validator had 1,005 MB. After
relay blocks, leaders and fetching had been rewritten, and at about twice the load, the figures were 2.93 s and 951 MB.
Admission by a budget then replaced the throttle, so it ran twice more, in release builds on a busy machine, and
passed with 30 of 30 final each time. With slow chains taking turns at backing, the figures were 1.17 s and 920 MB.
With the total for arriving bundles as well (7ae6f02), they were 0.53 s and 905 MB. The load differed between the
two runs, so the second figure is no gain from that total.

The last version ran `hostile-owners` twice. We ended the first run during its audit, by a time limit
of our own, and it gave no figures. The honest validators had 0.75 cores each in the run that failed
and 1.16 in the one that passed, so the two rows differ in load as well as in code.

The slow chains themselves fare badly on a starved machine. Each of the review's blocks takes 3 s of
CPU. At a load of 80 that was over the backers' 12 s on the clock, and they were refused. At a load of
55 none was refused, but only 5 of 32 were final after 50 s. A backer takes a chain's hand-ins in the
order of their arrival, which need not be that of their numbers, and this may be part of the reason.
