---
summary: "When a majority is busy, the relay chain grants turns by what has lately become final. The pace is deleted."
---

# One notion of overload

**The problem.** On machines slower than the genesis says, each backer cut the credits by its own measure, and producers guessed that from twenty answers. Two lying backers got round it ([1320](../../bugs/bug-1320-lax-backers.md), [50](../../bugs/bug-50-documents.md)).
[The protocol](argument-capacity.md#overload) has the rule that replaces this.

## Choices

| choice | why |
|---|---|
| A majority must sign, and not `faulty` + 1 | Throughput is below all floors whenever chains are idle, so the liars and one slow machine could have stopped every floor |
| One summed signature in 4 s, by the ticks' collectors | The prototype had an entry for each validator, which is 600 signatures for everybody to verify when CPU is short |
| A grant is a block's number, and not a bucket | The relay chain cannot see the next block's size, so a bucket that is too small for it would lie idle. A heavy block pays afterwards, by a later turn. A producer needs one comparison |
| Work counts by reservations, with time, bytes and blocks alike | Nobody can prove which is short. Requiring room in each lets one large block stop all |
| The floors do not come back at once | Every producer has a backlog, and would bring 30 s of it. This was reasoned, and not played |
| The rate stays | It is the floor's token bucket, which `--burst` sets, and says nothing about overload. [Lending](lending.md) has the reasons |
| `Limit::Queue` stays | Without it in a shortage, `long-blocks` took 37.5 s from acceptance, against 29.0 |

## What each step gained

Each cell is one simulated run of [these scenarios](../../../experiments/lax-backers/README.md): the median and the longest wait from acceptance in seconds, and the final blocks. `deep` is `scenarios/attacks/lax-backers.toml` on 1.25 cores. A third of the backers are lax in all four.

| | `first-burst-lax` | `shorter-links-lax` | `shorter-workers-lax` | `deep` |
|---|---|---|---|---|
| the pace, at dbfcd1be | 30, 51, 235 | 31, 43, 155 | 24, 51, 372 | 30, 51, 76 |
| turns, a horizon of 15 s, and signing once a block is 3 s late | 16, **72**, 261 | 13, **70**, 153 | 14, 20, 391 | 18, 54, 79 |
| blocks under way go on: one more than are pending | 16, 55, 266 | 13, **64**, 148 | | 17, 36, 83 |
| the same with one block, and a horizon of 10 s | 12, 60, 246 | 9, **78**, 132 | | 12, 35, 81 |
| two blocks | 16, 55, 271 | 13, 59, 150 | | 17, 36, 81 |
| and signing at once | 15, 42, 285 | 12, 44, 155 | | 18, 33, 82 |
| or after 1 s, with a horizon of 12 s | 13, 43, 286 | 10, 43, 145 | | 13, 30, 81 |
| the whole credit goes on, and signing goes by pending work over throughput | 12, 46, 278 | 11, 44, 141 | 11, 18, 404 | 13, 32, 79 |
| **and an idle chain gets one turn,** on a later commit with seats | 12, 46, 283 | 10, 49, 145 | | 13, 30, 81 |

**Our wrong guess** was that the turns would settle it. They halved the median at once, and made the longest waits worse: a block that was accepted just before the shortage had to wait for a round of all chains. So the beginning matters most. Three seconds sooner gained 13 s.
What remains is that first burst. In `first-burst-lax` each of 60 chains has two blocks due before any is final, and the machines clear two a second.

The last row is for a flaw that a reader found: idle fast chains took turn after turn, and held the room. In `idle-fast` the longest wait from when due fell from 37.5 to 24.5 s.

| others, from acceptance | the pace | now |
|---|---|---|
| `under-a-core`, which is bug 560 in small | 18, 26, 305 | 11, 18, 326 |
| `long-blocks` | 6, 29, 421 | 4, 26, 421 |
| `slow-spell` | 12, 37, 150 | 11, 37, 150 |
| `backlog`, with its outage of 29 s | 8, 36, 240 | 8, 36, 240 |
| `thin-burst`, where each chain has one block | 43, 76, 48 | 44, 75, 48 |

The five storms of `scenarios/granted` on half their cores took at most 9.7 s from acceptance, with the row "two blocks". They are too mild for that to show anything about the rule.

## What it costs

- On short links 6% fewer blocks became final, and the longest wait is 6 s longer.
- The smallest reservations are no longer spared, and slow down like all others.
- Once in each shortage, a chain with lying backers can use up its credit.
- If the liars keep silent and over a quarter of the honest validators keep up, no shortage begins, and only the credits bound the queue. The pace needed no agreement.

## What it does not cure

A backlog needs a number of core-seconds, which no order of the work changes: `second-crash` [needed over 336 of the 320 that its limit leaves](../../bugs/bug-853-an-outages-backlog.md). Its small copy still misses that limit.

`cascade-202` recovered in 31.75 s against its 30, where the pace once took 33 to 34. After the slow spell, 7, 7, 12 and 19 blocks became final in successive 6 s, since the room follows a mean over 10 s. A quicker rise while all pending blocks are young was not tried.

## On real processes

Each drill of `scenarios/attacks` asks for four cores. They were played once on three cores of a machine with a load of about 400.

| drill | cores that the validators got | result |
|---|---|---|
| `accusers` | 1.1 | passed, with a longest wait of 6.7 s |
| `cheats` | 0.75 | passed, with 23.8 s |
| `lax-backers` | 0.6 | **failed,** with 91 s from acceptance. Four blocks were final after 42 s, and twenty chains had each handed in one or two. We take that for the first burst, which no shortage can prevent |

`forgers` and `racers` were not played.

## A flood of disputes can begin one

False disputes keep honest validators truly busy, so a majority signs. With a third attacking among 500 simulated validators, the p99 from when due was 17.5 s, against 13.4 on an earlier commit without the rule. From acceptance it was 12.5 against 13.1. Other changes lie between those commits. On 500 real machines, each honest validator signed about nine times.

[A patch](../../../experiments/lax-backers/floods.patch) has validators keep silent among three or more disputes, unless a quarter of the pending blocks are 20 s late. Each cell is one simulated run.

| | without it | with it |
|---|---|---|
| [`flood`](../../../experiments/lax-backers/flood.toml), on adequate machines: signatures, and the longest wait | 146, 6.9 s | 8, 6.9 s |
| The same with blocks of 400 ms | 314, 8.9 s | the same |
| [`overload-and-flood`](../../../experiments/lax-backers/overload-and-flood.toml): the longest wait from acceptance | 19.9 s | **60.8 s** |

**It was left out.** Liars could put a true shortage off by 20 s with it, which broke the 60 s, and no small run showed a shorter wait. Its run among 500 was stopped after ten minutes, without a result. A limit of 12 s, and a longer horizon during a flood, were not tried.

## A validator that has room keeps silent

That patch waited for blocks to be late, and in an overload of four times each second of waiting lets in four of work. **The fault was that nothing measured the machines.** What has become final is only what was offered, less what is in dispute, and after an idle time it is nothing.

A validator knows better. While it is overloaded, it counts the checks that it has ended in the last 2 s. It begins no shortage if all three hold (`approval/pace.rs`):

| condition | why |
|---|---|
| At some time in the last 10 s, that pace was at least its calm share of all floors | Then the floors fit, and a flood ends by itself. A machine that is truly too slow signs as early as before |
| At the present pace, what it owes takes at most 12 s. A dispute's check counts as a third | This sees a sudden slowing. Disputes can yet treble the approvals, but nothing follows a dispute |
| Under a quarter of the pending blocks have awaited approval for 9 s | Something other than checks may be short |

Within a shortage it signs as before. The relay chain's rules are unchanged.

| other options | why not |
|---|---|
| Count disputes' votes as throughput | Liars vote for nothing, so they could treble the room and then go silent. Argued |
| Leave approved blocks out of the pending work | Twice as much would be let in before its disputes showed. Argued |
| Only the second and third conditions, at 9 s, among open disputes | **Built first, and it broke the 60 s** on short links. There the queue is with the backers, and a checker owes little |

Each cell is one simulated run: the longest wait from acceptance in seconds. "And a flood" adds `false-dispute` to the liars of that scenario.

| true shortages | before | the first try | now |
|---|---|---|---|
| `overload-and-flood` | 19.9 | 19.9 | 19.9 |
| `shorter-links-lax` and a flood | 57.4 | **62.5** | not run |
| the same, cut to 24 s | 55.9 | **63.1** | 55.9 |
| `first-burst-lax` and a flood | 45.4 | 45.4 | not run |
| `under-a-core` | 17.9 | 17.9 | not run |
| `short-and-hostile` | 18.4 | | 19.4 |
| `short-workers` | 19.7 | | 19.7 |
| `long-blocks` | 28.8 | | 27.9 |

In `flood`, signatures fell from 146 to none, and the longest wait stayed at 6.9 s.

| [A third attacking among 500](../../../experiments/wide-parcels/third500.toml), from when due | signatures | mean | p99 | the longest of each burst |
|---|---|---|---|---|
| before | 2,338 | 11.5 | 14.3 | 10.4, 14.3, 12.5 |
| the first try | 308 | 9.1 | 13.5 | 11.8, 14.0, 9.5 |
| the first try, with disputes due after 3 s and not 12 | 211 | 9.5 | 15.3 | 11.7, 16.1, 10.1 |
| **now** | 311 | 9.8 | 14.5 | 14.2, 15.1, 9.6 |

No shortage began in the last three, so the second and the last row differ only by chance. **The mean gains about 2 s, and no gain of the p99 is shown.** The first row's p99 was 17.5 s on an earlier commit.
In the last run, 85% of the overloaded validators that we sampled had room in the worst second.
On 200 real machines, under a lighter flood, a shortage began without the first try and none with it. The longest wait was 9.7 and 8.4 s, and the means were equal.

## Where the rest of the attack goes

**The machines are full from the first check to the last.** In the second row, each honest validator ended 68 checks in about 19 s, or 3.5 a second. A check takes 195 requests and 5.9 MB, where it needs 167 and 5.2.

| burst | checks of a block, at least | of a validator | at 3.5 a second |
|---|---|---|---|
| the first, all disputed | 167 | 28 | 8.0 s |
| the second, all disputed, with 56 liars [exposed](../approval/exposed-liars.md) | 111 | 19 | 5.3 s |
| the third, with a third silent | about 80 | 13 | 3.8 s |

Checks begin 2 s after a burst is due, and the last votes take 1.3 s to become a proof. So in the best order the first two bursts wait 11.3 and 10.6 s. That is the limit of this design on these machines, and we are 2 to 3 s above it.
About 160 checks go to each disputed block, and not 139, since the second burst's disputes open before the first one's liars are exposed. No-shows and silent holders are not what is left: the third burst has both, and a median of 6 to 9 s behind the others' queue.

| what might cut it | verdict |
|---|---|
| Disputes before later bursts' approvals | Tried in the third row, and slower. Certificates came later, and a block needs one for its votes to be spared |
| Count the accusers of certified blocks as exposed | It would save a third in the first burst, and nearly all in the second. But honest accusers would be safe only by odds. Not built |
| Count the accusers of blocks that this validator has itself found valid | Safe, and a calculated tenth. Not built |
| Sooner second rounds of jurors | A validator that is short of CPU joins one after 12 s, which fits the one to four stragglers at 14 to 16 s in each run. Not traced |
