# A block lapses when two thirds call it late, and each validator protects the others by itself

## The problem

Capacity goes by the time that a block declares. Nothing held a block to it, so an owner and two lying backers could use 12 s of fuel for a reserved millisecond.
[Fuel cannot bound time](../../bugs/bug-280-far-jumps.md), and a clock cannot give a verdict. [The protocol](argument-lapses.md) has what we built.

All figures are simulated seconds of one seed, unless it says otherwise.

## Two jobs, which the plan had joined

The plan had validators sign *late* at a block's time and *stopped* at twice that. Enough late tickets would *mark* a chain on the relay chain, which put off its checks, and a marked chain's blocks would lapse at 45 s.

But other chains need only that the overrunning work goes last, and each validator can see to that alone. Only ending the block needs agreement. So the mark became a local delay, and one statement is left.
That needs no tickets, and liars cannot mark anybody. The price is that each validator must be overrun once by a chain before it knows.

## How many must call a block late

| threshold | an honest chain is suspended by | a hostile block escapes the lapse if |
|---|---|---|
| `faulty` + 1, at 45 s | the liars and one validator that mismeasures, under overload | never |
| half | the liars and a quarter of the honest | a third are silent, and a quarter of the honest finish it in time |
| **two thirds** | the liars and half of the honest | a third are silent, and one honest validator finishes it in time |

These are argued. We chose the last, since an escape delays only the chain that overran ([bug 380](../../bugs/bug-380-late-lapses.md)), and it is the rule that disputes already have.

It needs every honest validator to run the block, where a verdict needs half of them. We had expected the grace to leave time for that. Among 43 validators with every chain hostile, and one block of 4 s as each one's credit, a block was pending for 70 s.
So in a large network the registrar also grants only 16 s of the chains' largest blocks for each worker. That gave 35 s, and admits 11 such chains on three workers where it was 28. Chains with two or more of their largest blocks in 30 s lose little or nothing.

We also considered letting a statement open a dispute. A false one costs nothing, so liars could have kept 200 disputes open for ever. A public sample of scouts would have let a lapse begin sooner, for one more mechanism.

## Not ending the block at all

A late block could simply stay pending until its verdict, and become final if valid. That needs no new ruling. But a chain's finality could then trail by hours, against the promise.

## The queue

Every chain is hostile here, on ten validators with just the workers that the genesis states. Three liars back blocks of 4 s that take twice that, or never end, and the producers keep the honest backers busy with invalid blocks.
The figure is the longest that a block was pending. The work alone takes 46 s.

| | twice its time | endless |
|---|---|---|
| a hand-in is due when it comes, and each chain has two blocks pending | 118 | not reached |
| one block, and hand-ins that cannot be included are dropped | 82 | 92 |
| hand-ins do not gain on included blocks by waiting | 58 | 76 |
| with the credit, which refuses the junk children | **47** | **49** |

Each row keeps the changes above it, and the two of the second row were not measured apart. We had guessed that plain order of due times would protect included blocks from hand-ins. It does not, since the junk came first.

- **The delay.** Eight chains that fill their credit and take twice their time made another wait 30 s in a model with one worker, where the work alone would take 48 s.
- **Overtime** first gave its slices to the run that had overrun least. Interpreted runs then all advance together, and in one test none was backed. They now go in order, and only late ones share. That alone did not get such a chain's blocks backed on slow machines,
  since its own new hand-ins kept the workers busy, so overtime also shares evenly with those.
- **Eviction and the four pools went.** A run holds memory that others need for at most twice its time. One thing is left of them: a run is dropped when overtime is full.
- **Equal shares went too.** They gave a chain that reserves a twentieth of the network the same as each of 300 others. So on machines slower than the genesis says, a cheap chain now waits with the rest, apart from the 8 s by which it can pass a long block.

## What stayed

**Worst-case prices of fuel.** A trial has no clock, so they still bound it. At the cap, the slowest fuel that we know takes 16 minutes. Without the price for chased loads, a spike measured up to four times that.

**Slices.** They let a short block pause a long one, and overtime give way at once.

**No suspension beyond the trial,** apart from a wait that doubles with lapses in a row, which bounds the list of lapsed blocks.

## The benchmark

We first took our own machine for the reference core. But that is [defined by the work program](../testing/honest-drills.md#fixed-work), and this Xeon is slower. A block of 1,000 ms of that work counted as 1,650 to 1,760 ms, where backers decline it at about 1,780.
So the toy's rounds were set so that this machine's slowness, about 1.9, is what it shows on the compiled work program. That block then counted as 1,150 to 1,240 ms, at a higher load.
The machine was never idle, so some of the 1.9 may be its neighbours. The benchmark is then too lenient on idle cores, which favours the block. Over 400 runs on the busy machine, the benchmark lay between 0.86 and 1.32 times its median, and interpreted work and Keccak spread as much or more.

## Not measured

The benchmark was calibrated on that one processor. It stays in the cache, so it does not see neighbours that thrash memory. Those have slowed runs by up to 1.9 times, which a backer would decline.
On real processes, `hostile-owners` passed once, with a p99 of 3.7 s. Four later runs, after the calibration and on cores that other work saturated, gave 56 s and 14 s or did not end in time. No quiet run has told the two causes apart.
No lapse has been played on more than 58 validators.
