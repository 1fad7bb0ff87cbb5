# A validator that is behind asks each holder for several blocks at once

**The question.** Among 1,000 validators on 150 machines of 4 cores, requests for chunks and their answers are 85% of all messages, and their packets take most of the CPU.
Do the 60 s hold once fetches share their packets, and which part of the change gains what? The simulator charges nothing for a packet, and 32 cores cannot carry this load. So we keep the 150 machines of [the last round](full-load-fourth-round.md).

## Where the slowest blocks waited

The last round's records showed four things.

- **Checks got an eighth of a machine.** They have a low priority, so messages go first. On a slow machine one validator had fetched 392 bundles after 57 s, and checked 171.
- **A fifth of its fetches were never checked.** Others' votes or approvals had settled those blocks meanwhile.
- **Large blocks waited 13 s longer than small ones.** A want of CPU looks like a full link, so the window shrinks, and only small bundles pass it by.
- **Relay blocks came up to 11 s apart.** A dispute's later rounds begin 2 s apart, so everybody was called before the first round's votes could be seen.

Most refusals were for the chain's credit, which only finality gives back. So they followed from the queue, and did not cause it.

## What was built

All but the last two hold only from 200 validators on. No message and no rule of safety changed.

| change | when |
|---|---|
| Later fetches ask the holders that the first one asks, up to 64 kB from each. A lone fetch waits up to 1 s for such company, if the workers have a queue. | overloaded |
| No block is fetched whose check would then wait over 4 s for a worker. | overloaded |
| A dispute's later rounds begin three times as late. | overloaded, and short of CPU |
| Other members of the chain's group are asked for a whole bundle, in place of backers who have failed us. | always |
| The event loop wakes its connections at the end of a batch, so that the batch shares its packets. | always |
| Threads [wait their turn](cpu-fourth-round.md) from one validator for each core, and not from two. | on a shared host |

[Fetching together](../decisions/availability/fetching-together.md) had once failed, since a calm validator has little to put together. One that is behind has dozens of checks waiting.

## The trials

Each is one run of `full-thousand-malicious`, cut to 55 s with the attack from 12 s, on the same 150 machines in this order. Requests and writes are each honest validator's in a second.
In every run all blocks became final, no invalid one did, and no honest validator was punished.

| | build | p50 | p99 | longest | requests | writes to sockets |
|---|---|---|---|---|---|---|
| 1 | company, the limit on fetching ahead, other backers, waking once | 36.4 | 48.6 | 54.5 | 807 | 1,277 |
| 2 | 1, threads that wait, and slow rounds | 28.0 | 39.5 | 44.4 | 714 | 1,221 |
| 3 | 1, threads that wait, and the starved validator's long wait for backers | 34.1 | 46.1 | 51.8 | 767 | 1,344 |
| 4 | 1, with 128 kB from a holder and up to 2 s for company | 35.4 | 46.7 | 50.8 | 805 | 1,211 |
| 5 | 2, without other backers | 33.0 | 47.1 | 51.4 | 836 | 1,320 |
| 6 | **2, with slow rounds only when short of CPU, and room given out once a batch** | 29.8 | 40.5 | 45.8 | 730 | 1,257 |
| 7 | 754a8bc6, which has none of it | 40.0 | 56.8 | 61.5 | 709 | 1,664 |

So the first group gains about 8 s of the p99, slow rounds about 6, and other backers about 7 beside slow rounds. The long wait, larger company and waiting threads each gain 2 s or less.
**Only the sum is well beyond chance.** Two runs of one build have differed by 2 s, and row 6 differs by 7 s from the final run on other machines.
The long wait was [taken out](../bugs/bug-745-liars-on-starved-hosts.md). Row 2 was lucky, since no invalid block got in. Row 1 was the first on fresh machines, which [costs CPU](first-run.md).
The parts of the first group were not played apart, and with slow rounds its other backers may be most of its gain.

**The wrong guess** was that four or five requests would share a packet. It was about two. Packets fell by a third, and checks got about a sixth of a machine.

The simulator counts messages, and cannot see packets. These are [a hundred validators](../../experiments/shared-packets/hundred.toml) on 15 hosts of 0.6 cores, one seed. The rules gain no time there.

| | p99, s | requests for a check | checks begun for a block |
|---|---|---|---|
| without the rules | 58.4 | 10.6 | 31.7 |
| with them | 61.0 | 9.9 | 31.6 |
| but fetching ahead without a limit | 62.2 | 9.7 | 33.4 |
| but without company | 60.7 | 10.1 | 32.5 |

With 1.2 cores the p99 was 9.8 s without them and 9.5 s with them.

## What it costs

- In 25 simulated seconds of `thin-links` with the rules forced on, validators sent 6% more bytes of chunks. The median rose from 5.3 to 5.9 s, and the p99 stayed at 15.5.
- If a third never vote, most disputes need a second or third round. Where CPU is short those now begin after 12 and 18 s, and not 4 and 6.
- The limit on fetching ahead at first [forgot the spared chains](../bugs/bug-901-spared-chains-were-not-fetched.md).

## The final runs

These were on 1cc2ade6, on another 150 machines.

| scenario | p50 | p99 | longest |
|---|---|---|---|
| `full-reference`, 37 s | 4.4 | 6.0 | 6.6 |
| `full-thousand-malicious`, 55 s | | [a validator crashed at its start](../bugs/bug-840-a-lookup-ends-too-soon.md) | |
| the same again | 33.1 | 47.4 | 53.8 |

**The crash cost the other three rows.** Its host went on to the next drill alone, and the others waited for it until the time that we had was nearly used up. A batch should stop at the first host that fails.
Two of them had been played on trial 2's build.

| scenario | p50 | p99 | longest | p99 in the last round |
|---|---|---|---|---|
| `full-third-malicious`, 61 s | 9.8 | 18.7 | 19.7 | 25.9 |
| `full-target-light`, 36 s | 6.1 | 11.6 | 12.9 | 16.7 |

The old code was 2 to 4 s quicker among 1,000 on those machines than on the last round's, so part of both gains is the machines'.

**The reference's p99 was worse than the last round's 5.2 s.** Its first five bursts took the same time as then. One block of the sixth was late, and the whole seventh took 1.3 s longer.
In that burst two of the five validators that we sampled were held back by a small window, which company would have let them pass. We did not find why it had shrunk, and cannot rule out these changes.

## A second batch

**The question** was whether the whole thousand keeps the 60 s, and what those three rows give on 1cc2ade6. These 150 machines were older: the one that we asked had an EPYC of family 25, and one of the batch before had family 26.
Before the attack, a large block among 1,000 took 11 s on them, where it had taken 6 or 7. No older code ran there, so **these runs cannot tell slower machines from slower code.**

| scenario | p50 | p99 | longest |
|---|---|---|---|
| `full-150-down`, 43 s, first on the fresh machines | 7.1 | 12.3 | 14.6 |
| `full-thousand-malicious`, whole | 63.7 | 81 of 5,920 were not final 90 s after the load | 130 among the final ones, and 67 from acceptance |
| `full-third-malicious`, 61 s | 19.8 | 30.8 | 35.4 |
| `full-target-light` | | no record had come when our time ended | |

No invalid block became final, no honest validator was punished, and the audit found no block gone. In the thousand, some fetches of a bundle that the drill timed under load failed.
It finished about 30 blocks a second. **Backers took them in waves 36 s apart,** of over 800 in 12 s and then hardly any. Each wave filled the relay blocks, and some cores were idle before the next. Damping that is the next thing to try.

## Not tried

- The whole thousand on the faster machines. Once the disputes were over, they finished roughly 40 blocks a second of the 50 that it offers, to judge by the runs' last 20 s.
- Backers still cut the credits for some 10 s after the faster machines have fallen idle.
- Availability votes to one backer, a bitmap for dispute votes and fewer roots of readers. Here they were 8% of the messages, and under 3% and 1% of the bytes.
