---
summary: "The peaks among 600, the storms and the overloads, each beside its target and its limit."
---

# The meter's targets

Each figure is one run, and all runs are here. All are simulated but the burst. The peaks have 600 validators of 8 cores and 500 Mbit/s, and the options that their files name.
`busiest-peak` and the first burst ran on db9eea03, and the other simulations on that with the fix of [bug 2940](../bugs/bug-2940-a-flood-began-a-shortage.md). None has the later change for a large block's slowest checkers.

| | target | measured | |
|---|---|---|---|
| `busiest-peak` | 60 s of execution a second, and a steady p99 of 3.5 s | 40, and 2.4 s | **missed** |
| `busy-peak-bytes`, with `--slow-start` | 300 MB a second, and a p99 of 7 s | 255, and 6.5 s | **missed** |
| `attack-at-the-peak` | no granted block waits 50 s, and no steady one 25 s | 40.5 s from acceptance, and 18.7 s | met on one seed of five, without the stall |
| The storms on half their cores | 45 s, and half the mean service | 12.7 s, and 93% | met |
| A chain that grows sixfold, on real processes | twice the calm p99 | see below | **missed** for the count |
| Checks a block at the two calm peaks | | 68 and 65, where 52 approvals are needed | |

**Not played,** for want of CPU: `full-thousand-malicious`, four seeds of the attack at the peak and its stall, `second-crash`, `cascade-heavy` and the blackout among 200. A run among 600 takes 35 to 55 minutes of a core, and 13 GB.
The simulator cannot play links that four validators share.

## The peak of execution

After the first 6 s, 106 to 140 blocks of 2 s became final in each 6 s. Accepted blocks took 6.0 s on average, and at most 12.2. The rest of the 69 s a second that were offered waited with their producers, for up to 29 s in all.

| limit | s of execution a second |
|---|---|
| Seven workers, at the 52 approvals and 3 backers that a block needs | 76 |
| The same at the 68 runs that a block had | 62 |
| 26 chains with 8 blocks under way, for 6.0 s each | 69 |
| **The same with the 4.6 that they had** | **40** |

So workers were 65% busy, and the chains' room is what binds. Backers refused 1,633 hand-ins for the credit, and 79 for their queues.
We did not trace why a chain has 4.6 blocks under way where backers allow 8. They hear of a final block late, and a refused producer pauses.
Curing that would not reach 60, which takes 97% of the workers. It also needs fewer surplus checks.

## The peak of bytes

The scenario offers only 280 MB a second, so it cannot show 300. In its three full spans of 6 s, 136, 136 and 165 blocks of 10 MiB became final, which is 238 to 288 MB a second.
Backers refused 515 hand-ins for their 96 MiB of room, and 12 for the credit. The link's limit at 65 checks and three backers is about 470 MB a second, so links were 55% busy.
**This flatters the meter:** with `--scale`, the relay chain counts the shrunken bundles.

## The attack at the peak

Only 38 blocks became final in the 24 s after the attack began, and relay blocks were up to 8.5 s apart. All 199 disputes were upheld, and nobody signed that it was busy. From when due, borrowers' blocks took up to 58 s.

## The storms

They ran with `--cores 1`. Each cell is the longest wait from acceptance in seconds, and a chain's mean and least number of final blocks.

| | without lax backers | with them |
|---|---|---|
| `cascade-heavy` | 10.5; 14.0, 14 | 10.4; 13.8, 13 |
| `dispute-flood` | 5.4; 14.5, 14 | the same |
| `fetch-storm`, whose lax third is silent and not down | 5.9; 13.9, 13 | 12.7; 12.7, 12 |
| `thin-links` | 7.2; 14.0, 14 | 7.2; 14.0, 14 |
| `small-blocks` | 4.1; 43.4, 42 | the same |

Every block became final within 15 s of when it was due. So these storms are too mild to try the shortage rule.

## A chain that grows sixfold

Seven real validators and a gateway shared two cores with other work, on a machine with a load of 300 to 470. The script awaits each post's answer.

| for a minute | p99, s |
|---|---|
| calm | 0.8 |
| blocks that declare 14 times their mean, for 5 s | 0.9 |
| six times the size | 1.4 |
| six times the count | **173** |

In a second try, the calm p99 was 0.9 s and the count did not end in 300 s. We stopped the size after 135 s, when each validator was getting 0.02 cores.
That try was on bde2b999. In a third, on cba5358c, the count did not end in 200 s, and each validator got 0.1 cores.
The count needs an answer in 42 ms, and a block took 160. [It once had a p99 of 0.9 s](../decisions/capacity/lending.md#results), among four validators.
**These runs cannot tell a starved machine from a regression.** Each post also [waits for a quorum](../bugs/bug-1790-posts-behind-a-distant-quorum.md).

## The delays that stay open

These are the small copies that are expected to fail, on db9eea03. Each still fails.

| bug | its copy | why it stays |
|---|---|---|
| [560](../bugs/bug-560-a-thousand-short-of-cpu.md) | 18 s from acceptance, and 108 s from when due | The machines do about half of the load, so the rest must wait. Its test counts from when due |
| [45](../bugs/bug-45-too-little-cpu.md) | 47 s from acceptance, against 30 | Two blocks of each chain are accepted before a shortage shows |
| [1321](../bugs/bug-1321-too-little-link.md) | 76 s from acceptance | The same, with one block |
| [38](../bugs/bug-38-thin-links.md) | 35 s from acceptance, and 115 s from when due | The host is full |
| [853](../bugs/bug-853-an-outages-backlog.md) | A longest wait of 42 s, with an outage of 29 | The backlog needs more core-seconds than the limit leaves |
| [863](../bugs/bug-863-a-backlog-that-stays.md), [1981](../bugs/bug-1981-cascade-heavy-recovers-later.md) | It recovers in 31.1 s, against 30 | The room follows a mean over 10 s |
| [212](../bugs/bug-212-dispute-flood-is-slow.md) | A p99 of 40 s from when due, against 30, and 22 s from acceptance | The host is full. It was 32.5 s before there were turns |
| [440](../bugs/bug-440-six-hundred-misses-its-limit.md) | A p99 of 18 s, against 8 | The host is full |
| [2183](../bugs/bug-2183-a-short-deep-overload.md) | One chain had one block, and the mean was 2.2 | The run has only two rounds of turns |
| [503](../bugs/bug-503-waits-across-two-changes.md) | 55 s from acceptance, and 69 s from when due | A change doubles the work of a starved host |
