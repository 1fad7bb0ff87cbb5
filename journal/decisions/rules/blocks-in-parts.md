# Blocks in parts

## The problem

A block is run twice in a row before it is final: by its backers, and then by its checkers. For a block of 2 s that is 4 s of the wait, while most of a validator's cores are idle.
In the simulator, the heavy class of `scenarios/heavy.toml` had a p99 of 6.58 s, against a limit of 5.

## The header has only a count

The first design listed each part's end head and time in the header. We did not build it, for these reasons:

- A gateway that must find the heads would run the parts one after another, so a post without `head` would gain nothing there.
- It allows only work that is a sequence. Payments would need a state root after each part, where sharing out the signatures needs none.
- It adds up to 288 bytes to every header in a relay block, and a rule for each field.

Rules that want heads between the parts can put them in the bundle. So each part is a fresh instance on the whole bundle, which is told its number and the count. The block is
valid if none rejects it, and the last gives the head.

## Equal shares of the limits

A limit on the sum of the parts' fuel would suit uneven parts better. But parts that do not see each other could then each burn the whole limit before the sum was known, and
a shared counter would make the reason depend on timing. With 1/N each, the work and the memory of a block are bounded as before. The cost is that the largest part sets the fuel.

A module may begin with more memory than its share. Both engines took a failed instantiation for a fault of the machine, since admission had ruled it out, and that would have
left such a block without a verdict for ever. It is now a verdict, and the engines' agreement is tested.

## Cores

One worker thread could drive all parts at once with no change to the scheduler. An owner would then get eight cores for one, at the others' cost. Instead a check takes idle
workers for one slice at a time, and is charged for all of them.

## Figures

`lattice-sim --scenario scenarios/heavy.toml --expect`, with the file's seed, and the same without its line `parts = 4`. Seconds, from one run each:

| class | whole: p50, p99 | in four parts: p50, p99 | limit |
|---|---|---|---|
| heavy | 5.81, 6.58 | 2.88, 3.38 | 5 |
| fast | 1.50, 1.83 | 1.54, 1.88 | 2.5 |
| standard | 3.60, 3.76 | 3.61, 3.73 | 5 |
| quiet | 1.45, 1.70 | 1.41, 1.69 | 2.5 |

The simulator divides a block's cost evenly, and charges nothing for the further copies of the bundle.

Real runs of the work program: `lattice chain check --parts N`, in the test profile at 604fa9a5, on an idle AMD EPYC of 32 cores. Each is the whole command, with its start
and the compiling of the rules. Seconds, the median and range of three:

| block | whole | 2 parts | 4 parts | 8 parts |
|---|---|---|---|---|
| `work_ms` 2000, 10 MiB | 3.56 (3.47 to 4.63) | 2.00 (1.73 to 2.34) | 1.16 (1.13 to 1.21) | 0.71 (0.69 to 0.78) |
| `work_ms` 50, 512 KiB | 0.147 (0.122 to 0.154) | 0.120 | 0.101 | 0.094 |
| `work_ms` 1, 4 kB | 0.024 | 0.020 | 0.016 | 0.016 |

So four parts gain 3.1 times, and eight 5.0. Eight take 1% more fuel than one, for reading the bundle again. The whole block took 1.8 times its `work_ms`. The anchor was not timed
on that machine, so we do not know how much of that is the machine's.

The work program's parts all do the same steps, each 1/N of the block's. No validator can know that, and the drill's producer then needs only one part's time to find the head.
Real parts are less even.

A wrong guess: the first test expected two runs to be saved among seven validators, and found one (2,532 ms against 1,467). So few validators need no second run after the backers'.

## Bundles of 10 MiB

Most limits followed the one constant. Three did not:

- Among four validators a chunk is half a bundle, and the mesh dropped messages of over 4 MiB. It now carries 6.
- Host functions trapped on inputs of over 8 MiB, so rules could not have hashed their bundle. They now take 12.
- Budgets that were multiples of the largest bundle would have doubled. Those for rebuilds and for a chain's arriving bundles keep their bytes.
