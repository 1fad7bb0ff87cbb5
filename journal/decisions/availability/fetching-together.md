# A holder is asked once for several chunks only while they fit in one flight

**The problem.** Among 600 validators a check asks 209 holders, which is 418 messages. The aim was under 150.
**It is missed:** we can reach it only by making the wait half as long again.

All figures are simulated, with slow start and one seed each. Messages are a check's requests and answers. `full-reference` ran for 13 s
with 7 checkers, and `fast` is [the target's ten fast chains](../../../experiments/fetching-together/README.md).

| a height's checks fetch together | `full-reference`: messages | mean, p99 ms | `fast`: messages | mean, p99 ms |
|---|---|---|---|---|
| never | 418 | 3,152, 3,453 | 418 | 1,996, 2,422 |
| up to four windows | 155 | 4,475, 5,151 | | |
| up to eight | 138 | 4,839, 5,356 | | |
| up to 16 flights, and the window allows for the whole answer's slow start | 140 | 4,794, 5,360 | | |
| **while one answer fits in TCP's first flight** | no two fit | | 310 | 2,004, 2,422 |

The gate's healthy network agrees: four windows took 24% off all its messages, and added 7% to the mean wait.

**The wrong guess** was that the window mistook the longer answers for a queue. Allowing for that changed nothing. Two causes are left, which we did not separate.
Every bundle now arrives last, so none is run while the next is fetched, and none that turns out to be needless is spared. And with one bundle after another
the first warms all 209 connections for the rest, where now each is used once, from cold.

So large chunks stay apart. A message of 26 kB costs mostly its bytes anyway. Even in `fast`, the event loop only went from 3.8% busy to 3.7%.

**Availability votes are not batched.** They are 31 messages a check. A holder sends each to that block's three backers, and other chains have other backers.
Two votes could share a message only by waiting for the same chain's next block, which is at least 250 ms on the critical path. This is argued, and was not built.

## The cause was the window

A later try separated the causes, among 150 validators with a quarter of the reference's bundles, links and window, so that chunks and their slow start were the same.

| | messages for a check | mean, p99 ms |
|---|---|---|
| as it is | 102 | 2,774, 3,256 |
| together up to 16 flights | 41 | 3,483, 4,180 |
| the same, with four times the window and a queue of 500 ms | 37 | 2,848, 3,187 |

A window that holds a third of a party asks the holders in three rounds, and each round starts cold. With room for the whole party, the wait is nearly as before, at what would be about 153 messages among 600.
But on warm connections that room is a queue of half a second ahead of every vote and fast chain, and no wait gets shorter. So it is not the default.

**What else could reach 150:** asking fewer peers for more, such as whole bundles from earlier checkers. Or backers could give some holders a whole flight of neighbouring chunks.
By calculation that takes a bundle of 512 KiB to 106 messages, for 1.2 more copies sent before it is saved, and does nothing above 1.4 MB. Neither was built.
