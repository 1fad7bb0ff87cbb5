---
summary: "On 24 busy machines of two cores, one network thread, SCHED_BATCH and keeping freed memory each spared at most 0.02 cores. Nothing was changed, and votes still share the link with chunks."
---

# Threads, memory and the link on machines of two cores

## The question

At 71 blocks a second a validator's threads wake 6,700 times a second, and its machine spends more in the kernel than in user code. Do one network thread, `SCHED_BATCH` or keeping freed memory lower that, and the wait?
One machine cannot answer, since wakings and page faults cost what the hypervisor and the tunnel make them cost. 24 machines can, if each has the load that it would have among 500.

## Every run

db9eea03 on 24 machines, 100 ms apart, for 19 s each, in this order. "Light" has 61 blocks a second, and "bursts" 18 chains of 5 MiB, so a validator's writes and checks are about those among 500.
The settings were `LATTICE_THREADS=1`, `chrt -b 0`, and glibc's thresholds at 32 MiB with two arenas. It took 6.4 core-hours.

| | mean wait, s | p99 | the validator's user and kernel cores | its wakings a second | cores withheld by the host |
|---|---|---|---|---|---|
| light | 1.80 | 3.21 | 0.43, 0.19 | 8,060 | 0.31 |
| with one network thread | 1.69 | 3.01 | 0.42, 0.16 | 6,830 | 0.28 |
| with `SCHED_BATCH` | 1.57 | 2.78 | 0.43, 0.16 | 6,400 | 0.25 |
| keeping freed memory | 1.71 | 3.00 | 0.43, 0.17 | 8,310 | 0.22 |
| light again | 1.51 | 2.72 | 0.43, 0.17 | 8,560 | 0.19 |
| bursts | 2.37 | 2.88 | 0.15, 0.10 | 2,450 | 0.30 |
| keeping freed memory | 2.27 | 2.82 | 0.15, 0.08 | 2,450 | 0.22 |
| with one network thread | 2.31 | 2.98 | 0.15, 0.08 | 1,930 | 0.24 |
| with `SCHED_BATCH` | 2.49 | 3.15 | 0.16, 0.09 | 1,930 | 0.38 |

**None gains what a run can show, so nothing was changed.** A quarter fewer wakings spare 0.01 or 0.02 cores, of the 1.4 that the machine uses. The tunnel and the kernel's threads take 0.68 whatever the validator does.
We had guessed a tenth of a core.

**Two runs of one build differ by 0.3 s in the mean and 0.5 s in the p99,** and the waits follow what the hosts withhold. So one run on rented machines shows only a larger gain than that, even on the same machines.

## Votes behind chunks: not built

A view that meets a burst's fetches takes 0.8 s, and others 0.24. Each of hundreds of connections has a chunk in the link's one queue, and a vote joins its end.

- **It is off the wait's path.** [Among 500,](../../measurements/where-the-time-goes.md) that view is settled 1.90 s after its blocks fell due. Nothing needs it before their certificates, at 2.31 s, since seats give the draw. It will matter once checks are 0.4 s faster.
- **Letting only a few connections write chunks at once** would empty the queue of the drill's emulated link, where a write waits its turn. A real socket takes a chunk at once, so that gain would be the drill's alone.
- **Pacing all chunks at the link's rate** would work on real links. But the genesis states only the least link, so better ones would be held to it. And the receiver's queue would stay, which only a smaller window for fetches shortens.

## Fewer votes: not built

Of a validator's 1,820 messages a second at 71 blocks a second, 265 ask for quick votes or give them, and 225 are holders' votes.
If the second backer waited before it asked, and holders answered two backers for three, 11% would go: a calculated 0.08 cores here, and next to nothing without a tunnel.
The faster of two backers has the proof 0.12 s before the slower, and that would be lost on every machine.
