# Bug 38: `thin-links` breaks the 60 s

**Fixed.** The simulator now keeps all of the scenario's limits. The drill on real processes has not been played since.

**How it showed.** With links of 20 Mbit/s and a quarter of the validators down for 24 s, the longest wait on real processes was 71.8 s at 5a09828. Nobody attacks.
The simulator gave 97 s, after the fixes of bugs 39 and 40.

**Who found it.** The review of commit 5a09828.

## Causes and fixes

All but the second come from [a patch that did not land](../experiments/thin-links-and-layout/README.md).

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

`thin_links_keeps_its_limits` in `sim/late_scenarios` plays the file with slow start. Each fix also has a unit test, which [the mechanisms](../docs/mechanisms.md) name.
That run makes bundles twelve times smaller, and so fetches more of them whole than real processes would. It overstates the second cause for 100 validators, though not for 600.

## Cost

- On a warm connection the allowance for slow start becomes a queue of up to 400 ms.
- A backer that answers late on purpose makes a checker fetch small bundles as chunks for 30 s, which takes more messages.
- One liar and a producer can get one block beyond its chain's window. Two liars could already.
- A queue of blocks whose parent was refused by seven backers is handed in one round trip apart.

The gate's figures moved by 1.4% at most.

## What is left

**The drill has not been played on real processes since this fix.** No quiet machine was free.
