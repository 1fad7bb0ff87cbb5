# What bounds the wait on many machines, after credits, compiled runs and summed approvals

**The question.** On 150 machines of 4 cores, 100 ms apart, d7b9d78 gave a p99 of 6.2 s at the reference load, 30 s with 300 chains, and 95 s among 1,000 validators under attack.
Since then credits have replaced windows and rests, rules are compiled, and approvals are summed. Do the 60 s now hold at 1,000, and which stage and which resource set each scenario's p99?

One machine cannot say. Its 32 cores [are full](cpu-fourth-round.md) with 600 validators and small blocks, and these loads took 150 cores and more.
The simulator charges neither the kernel nor most of the event loop. We keep the 150 machines, since with fewer the same 600 or 1,000 validators would only show a want of cores.

## Every run

The load lasted 37 s (reference), 43 (down), 61 (third), 36 (light) and 55 (thousand). Faults and attacks began at 12 s. The reference and the light target had CUBIC with an ordinary first flight, and the others BBR.
A sampler took 1% of each machine, and more of the six whose logs we kept. In every whole run all blocks became final, no invalid one did, and no honest validator was punished.

| scenario | code | p50 | p99 | longest | checks a block | longest gap between relay blocks, s |
|---|---|---|---|---|---|---|
| `full-reference` | 1496c9eb | 4.5 | 5.3 | 5.5 | 65 | 0.8 |
| | c1d756ad | 4.4 | 5.2 | 5.5 | 60 | 0.8 |
| `full-150-down` | 1496c9eb | 5.9 | 8.2 | 9.5 | 109 | 4.0 |
| | c1d756ad | 5.3 | 7.7 | 8.5 | 91 | 1.2 |
| `full-third-malicious` | 1496c9eb | 14.3 | 25.3 | 30.0 | 103 | 1.2 |
| the same; we stopped it with 146 of 150 records gathered | 34349e32, spare depots | about 15 | no verdict | | 100 | 1.0 |
| whole again | c1d756ad | 13.9 | 25.9 | 27.6 | 93 | 1.1 |
| `full-target-light` | 1496c9eb | 11.7 | 27.5 | 29.7 | 96 | 1.7 |
| | 34349e32, spare depots | 6.5 | 16.2 | 17.8 | 76 | 1.8 |
| | c1d756ad | 7.6 | 16.7 | 19.0 | 75 | 3.4 |
| `full-thousand-malicious` | 1496c9eb | 55.8 | 76.4 | 85.0 | 143 | 16.0 |
| | 34349e32 | 42.2 | 59.6 | 65.5 | 126 | 8.3 |
| | 34349e32, spare depots | 44.9 | 66.9 | 79.7 | 129 | 15.1 |
| | debfc088, spare depots, the starved deadline | 41.3 | 60.3 | 69.3 | 123 | 5.6 |
| | the same, with `prompt_ms` at 20 s, so that backers refuse less | 38.7 | 57.0 | 68.2 | 129 | 7.5 |
| | c1d756ad | 43.6 | 58.8 | 67.9 | 122 | 8.6 |
| | c1d756ad again | 43.7 | 60.7 | 67.9 | 129 | 11.2 |

The rows of 34349e32 also had the first try at the deadline, below, which did not act in the run that we traced.

## Where the cores go

A machine is full at about 3.3 cores, since its host withholds half of one. These are hundredths of a core on 1496c9eb, under full load.

| | the tunnel and the kernel's workers | sockets and the relay chain, with the drill | event loops | signatures on workers | coding and rules | packets sent a second |
|---|---|---|---|---|---|---|
| reference | about 55 | 35 | 7 | 6 | 52 | 10,000 |
| third | about 105 | 43 | 18 | 12 | 140 | 20,000 |
| light | about 125 | 61 | 27 | 22 | 60 | 34,000 |
| thousand | about 125 | 58 | 40 | 30 | 40 | 40,000 |

**With many small blocks, packets take most of the CPU, and checks under a fifth.** With a hostile third of 600, it is the checks themselves. In the reference a burst gives each machine 24 checks,
which begin at 1.7 s and take 0.63 s to fetch and 0.67 s to judge. That is about all that its cores can do, so 4.2 s leaves these machines almost no slack.

## What was tried

**The deadline.** Among 1,000, a view with a full block needed 2.5 to 4 s, and had 1.7. Three views in four failed, each after most validators had worked on its block.

- The first try lengthened it at the second time-out of an overloaded validator. It left out views that were cut short, and every hurried view that fails counts as that. So 17 of 22 still failed.
  A review also showed that liars could set it off, since a flood of disputes overloads any machine.
- The second goes only by an event loop that wakes late. The p99 until inclusion was 6 to 14 s in four runs with it, and 16 to 28 s in three without. We kept it.
- **The wrong guess** was that this would end the long waits. The blocks then waited for their checks instead.

**[Spare depots](../../experiments/spare-depots/README.md)** cut a validator's requests from 734 to 454 a second in one run, and to 709 in another. The wait did not fall, so they were not kept.

**Whole bundles.** With the starved deadline a validator served 7.2 whole bundles a second and finished 4.8 checks. So most checkers gave up on both backers, who had 0.7 s each, and asked 350 holders as well.
By their mean size, over half of all chunks were of such small blocks. A starved checker now gives a backer 2 to 4 s, and prefers it to parcels. c1d756ad has that change.
**It gained nothing that we could measure:** 666 and 712 requests a second, against 734 on 34349e32, and the same wait. So the inference above was probably wrong. Liars fetch too and serve nothing, which explains most of the 7.2.
A tenth of the small blocks had two lying backers. With a third of the holders silent, each check of those asks about 500, which by calculation is most of the small chunks.
Spare depots are meant for just those blocks, so the next try is both changes together. If that fails too, the longer wait should go.

## Not tried

- Every availability vote goes to three backers, which is a sixth of the light target's messages.
- Readers' roots are two fifths of a calm relay chain's bytes, and make nearly every block too large to be sent whole.
- Dispute votes were 3.3 to 4.2 MB of the thousand's 8 or 9. A bitmap would take a fraction.
- Refusals outlast the queue: the machines had cores to spare for some 10 s before the waiting blocks were all taken.
