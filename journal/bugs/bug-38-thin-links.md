# Bug 38: `thin-links` breaks the 60 s

**Fixed in part.** The drill now keeps its 35 s from acceptance, but [its last run](#the-producers-own-link) missed the other two limits, and kept the 60 s by only 0.3 s. The simulator has kept all the limits.

**How it showed.** With links of 20 Mbit/s and a quarter of the validators down for 24 s, the longest wait on real processes was 71.8 s at 5a09828. Nobody attacks.
The simulator gave 97 s, after the fixes of bugs 39 and 40.

**Who found it.** The review of commit 5a09828.

## Causes and fixes

All but the second come from [a patch that did not land](../../experiments/thin-links-and-layout/README.md).

| cause | fix |
|---|---|
| The window for fetches took TCP's slow start for a queue, and left the link half empty. | A chunk's delay and its time-out allow for slow start, up to 400 ms in all. A round may cut the window to a quarter. |
| A small bundle that was late was asked of both backers and then as chunks, and all three copies came. That was the recorded cost of [bug 40](bug-40-slow-answers.md). | For 30 s after a bundle came too late, only those of up to 1 KiB for each data chunk are fetched whole. |
| A validator that had just restarted saw no overload. Every waiting producer turned to it, and its first window of 8 MB choked its link. | One that catches up and finds a late block counts as overloaded for a span, and begins with the least window. |
| One backer took a block and spread it, and the others refused it for a whole approval. | An overloaded backer takes the first block that it would refuse, if it holds a chunk of that already. |
| A block was accepted while its ancestors were still refused, and waited behind them. | It is not handed in while seven backers have been too busy for its parent, and no two have taken that. |

The old patch held a child back after two refusals of any kind, which two liars could give. Now it takes seven busy backers, and two acceptances or a certificate end it.
We left out its order of the team and its change to the admission window.

## The runs

Each row is one simulated run, in seconds. The limits are 50, 59 and 35. Any change makes another run of it, so a difference of 5 to 10 s can be chance.

| variant | p99 | longest | from acceptance |
|---|---|---|---|
| before | 88.8 | 97.3 | 46.6 |
| only the old patch's changes to producers | 89.1 | 95.6 | 36.7 |
| only the allowance for slow start | 61.5 | 64.1 | 33.7 |
| the old patch, but for joining another backer | 55.6 | 57.9 | 31.0 |
| the same without the admission window's change, and with a queue of 250 ms for 100 | 71.8 | 76.0 | 56.3 |
| the first two fixes | 48.4 | 53.2 | 38.4 |
| the first four | 36.6 | 41.0 | 33.2 |
| the same, after the fixes of bugs 42 and 66 | 45.2 | 56.3 | 45.0 |
| **all five, after those** | 40.6 | 47.9 | 31.6 |

## Tests

`thin_links_keeps_its_limits` in `sim/late_scenarios` plays the file with slow start. Each fix also has a unit test, which [the mechanisms](../../experiments/mechanisms/mechanisms.md) name.
That run makes bundles twelve times smaller, and so fetches more of them whole than real processes would. It overstates the second cause for 100 validators, though not for 600.

## Cost

- On a warm connection the allowance for slow start becomes a queue of up to 400 ms.
- A backer that answers late on purpose makes a checker fetch small bundles as chunks for 30 s, which takes more messages.
- One liar and a producer can get one block beyond its chain's window. Two liars could already.
- A queue of blocks whose parent was refused by seven backers is handed in one round trip apart.

The gate's figures moved by 1.4% at most.

## It came back

At 870fcab the test failed in CI, with a p99 of 50.3 s and 42.2 s from acceptance. It had passed at d751eaf. A trace of every hand-in showed two causes, both older than either commit.

**The fifth fix had a hole.** A block that is queued behind its parent has one try, at three backers. So it never met seven busy ones, and never held its child back.
In the failing run, one backer accepted a chain's block 7 while blocks 5 and 6 had been refused by everybody whom they had asked. It waited 35 s for its certificate. No other block took more than 30 s from acceptance to finality.
Now three busy backers are enough for a block that was queued.

**Repair competed with the backlog for the links.** The validators that came back rebuilt every block that they had missed, while checks and uploads were late.
Repair already gave way during an overload, but only if CPU was short, only for newly included blocks, and only for two spans.
Now it gives way during any overload, for six spans. So does what peers list, until six spans after a start. Repair does not wait for a damaged chunk, for a new block that this validator signed for, or for what peers list after a loss of data.

These are all the runs that were played to the end. Each cell has the mean, the p99 and the longest wait from acceptance, in seconds. The scenario's seed is 21, and the limits are 50 for the p99 and 35 from acceptance.
The figures are the simulator's own. For the failing run the test's judge gave a p99 that was 0.6 s higher.

| variant | seed 21 | seed 1 | seed 2 |
|---|---|---|---|
| d751eaf | 11.9, 44.1, 26.8 | 11.0, 34.6, 22.6 | 11.2, 38.7, 23.4 |
| 870fcab | 12.8, 49.8, 42.2 | 12.4, 43.2, 27.8 | 12.1, 39.1, 33.8 |
| only the producers' fix | 12.5, 47.5, 23.2 | 12.3, 41.9, 26.5 | |
| only newly included blocks wait, for two spans | 11.8, 41.9, 27.8 | 11.5, 37.5, 28.0 | |
| all repair waits, for six spans | 11.4, 38.6, 25.2 | 10.9, 33.1, 27.5 | |
| no repair at all, as a bound | 11.4, 40.4, 27.5 | 10.8, 34.3, 22.5 | |
| the producers' fix, and all repair waits for two spans | 11.8, 40.1, 24.6 | 10.9, 33.2, 22.8 | |
| only `queue_ms` of 40 for 100 | 10.9, 40.3, 19.6 | 10.3, 35.2, 19.6 | |
| **both fixes** | 11.2, 40.1, 22.3 | 11.2, 35.0, 26.5 | 11.9, 40.4, 22.2 |

With both fixes, seed 3 gives 11.3, 37.9 and 24.1, and seed 4 gives 10.9, 36.1 and 27.0. The gate's figures are within 0.7% of the recorded ones.
The mean rose by about a second on all three seeds between the two commits, which may be more than chance. We did not bisect it.

The tests are `a_queued_block_whose_one_try_met_only_busy_backers_holds_its_child_back`, `a_block_that_was_saved_without_this_validator_waits_during_an_overload_but_not_for_ever` and `what_peers_list_after_a_start_waits_during_an_overload_unless_data_was_lost`.

**The cost.** During an overload, a block that was saved without a validator lacks that validator's chunk for up to 55 s longer, and `chunks_missing` stays above 0 meanwhile. The same holds after a start on an old copy of a disk, which looks like an absence.
Three liars who get a queued block's one try can keep its child from being handed in until two backers have taken that block.

## What is left

- The window for fetches is often 2 to 4 MB on these links, which carry 2.5 MB a second, and a large block often goes to four to eight backers before it is saved. A shorter `queue_ms` helped on both seeds, but was not tried on other scenarios.
- With scaled bundles, the simulator counts an inventory as if it were a bundle. So this test charges twelve times the real bytes for each.

**A false count that this caused.** A tester showed on real processes that `chunks_missing` fell from 871 to 0 with nothing restored, for 28 s. A validator that was whole fell behind within a minute of its start, and was overloaded.
Its waiting lists then passed for stragglers, whose blocks a whole validator does not count. That time no longer counts against a list.
`listed_blocks_count_as_missing_for_as_long_as_they_wait` fails without that. Letting lists wait only until a start is proven was tried first, but would have switched the wait off on whole validators, for which it was made.

## On real processes

These are all the runs since the fixes. Each had 12 cores of a machine whose other 20 were busy, and its disks on a shared real disk. Those cores did 49,000 to 55,000 of the toy chain's rounds a millisecond, where our earlier machines did 135,000 to 188,000.
So the drill had about an eighth of the CPU that the scenario asks for. The limits are 50, 59 and 35 s.

| code | p99 | longest | from acceptance | verdict |
|---|---|---|---|---|
| ffa1c23 | 55.2 | 59.5 | 47.9 | failed |
| ffa1c23, with a profiler for 10 s | 61.8 | 66.9 | 35.4 | failed, and broke the 60 s |
| ffa1c23 | 64.7 | 69.8 | 54.2 | failed, and broke the 60 s |
| a trial: `queue_ms` of 40, and no allowance for slow start | 77.7 | 82.0 | 36.8 | worse, so it was dropped |
| with [the second attempt at bug 45](bug-45-too-little-cpu.md#the-second-attempt) | 64.0 | 72.6 | 35.9 | failed, and broke the 60 s |

Every block became final, and the three runs of ffa1c23 broke no other promise. The last run refused 259 hand-ins for a rest, where two runs of ffa1c23 refused at most one. One run cannot show whether that made it longer.

**The likely cause is the machine's CPU, but that is not proven.** From 40 to 70 s only one of the 12 cores was idle, while the links carried about 60% of what they can. A run used about 1,100 core-seconds, so it could not have ended much before 100 s.
Backers then count as overloaded, and hold the large chains to one or two blocks at a time. The worst waits are those chains' refused blocks. The window for fetches also takes a wait for a core for a queue on the link.

**The trial** aimed at uploads, which took up to 27 s beside the backers' own fetches. The relay chain made 85 blocks for 51, but the links carried a third less. A *longer* queue is the next thing to try, and a run on 32 quiet cores comes before that.

**No fix has been found.** `thin_links_keeps_its_limits_on_a_machine_that_it_fills` in `sim/late_scenarios` plays the file on three shared cores, and is expected to fail. Its p99 is 104 s, so it is harsher than the drill was.

### On all 32 cores

It was then played once on 8cf63c0, with the whole machine quiet. It kept the 60 s, with a longest wait of 53.7 s, and 32.5 s from acceptance against 35. **It failed its p99, with 52.2 s against 50.**
It used 12.5 cores on average, so the runs on 12 were short of CPU. The worst blocks spent 47 s before they were saved.

### Under the one credit

These are whole runs on 32 quiet EPYC cores, one of each. **Both failed,** on the 35 s from acceptance. Each was its commit's first run on a fresh machine.

| code | p99 | longest | from acceptance | cores |
|---|---|---|---|---|
| f7fdc9d7 | 46.1 | 54.3 | 37.5 | 18.2 |
| 34349e32 | 48.9 | 54.7 | 48.8 | 17.5 |
| simulated, on 1496c9eb | 25.2 | 30.0 | 23.8 | |

The slowest blocks took about 40 s to be saved. Fetches gave up on late holders about 11,000 times in 18,000 checks, so needless copies probably fill the links. No fix was tried.

## The producer's own link

These are all the runs, each whole, on Xeon threads of a machine that did other work. The first had 20 to itself. The others had 18, of which they used up to 17, and builds could use their idle time. The machine was busiest during the last.

| code | p99 | longest | from acceptance | uploads for a large block | verdict |
|---|---|---|---|---|---|
| the limits | 50 | 59 | 35 | | |
| 754a8bc6 | 47.2 | 59.6 | 38.2 | 5.9 | failed |
| with [bug 850](bug-850-a-lost-refusal.md) fixed, and the first fix of [851](bug-851-a-queue-leaves-at-once.md) | 53.0 | 60.4 | 32.1 | 6.0 | failed, and broke the 60 s |
| and [bug 852](bug-852-uploads-outlive-their-use.md) | 49.4 | 60.02 | 33.1 | 5.6 | failed, and broke the 60 s |
| and the second fix of 851, on defeea8c | 43.7 | 46.2 | 33.2 | 4.8 | passed |
| **1cc2ade6, without the first fix of 851, which liars could use** | 54.7 | 59.7 | 33.5 | 5.2 | failed |

One run of each cannot show whether the last is worse for want of that fix, or for the busier machine.

**Where the time goes.** The longest waits belong to chains with several blocks of over 2 MB in a row. Backers refuse them for 15 s at a time. Each then takes about 10 s to be saved, where its chain makes one in 6 s.

- An upload is one connection, and shares a backer's link with that backer's fetches, which have dozens. Some took over 20 s.
- A backer that was added waits its turn before it sends the chunks that the first three owe. From the second complete copy to inclusion took 3 s in the median, and up to 12.
- Checkers fetched about a quarter more bytes than their checks needed, in the third run. They replace holders that are only queued.

**Two wrong guesses.** We blamed those needless chunks alone, but the worst waits ended in an idle network. And we thought that the mesh no longer pinged on these links. It goes by the link that the genesis states, and the drill states 82 Mbit/s so that the load is admitted.

## An attempt with less waste, which failed

On 57e10ceb the expected failure ends 526 of its 572 blocks, at about 3.4 a second where 8.7 are offered. Accepted ones wait up to 37 s, so it is plain overload, and the waits from the due time cannot be kept by admission.
[Five changes against waste](../decisions/capacity/runs-thrown-away.md) were played once on [a copy with 28 validators and one core](../../experiments/lax-backers/thin-small.toml). They took the final blocks from 458 to 496, and the longest wait from acceptance from 35.7 to 34.7 s.
The limits need about twice the rate.
