---
topic: "Gateways"
summary: "A post has two ends, and the final block at its number proves each. Every other answer has the team keep its parent."
---

# A post is final or lost

**The problem.** A gateway said no to bodies that then became final. After one gateway's crash, a team that followed the manual paid twice on 3 of 8 chains (`body_is_final_once` on aaa20719).
Five bugs had been fixed in part, one at a time: 1622, 1856, 2020, 2022 and 2093. Going through every refusal and ending found four more, 2320 to 2323.

**The cause** is that a gateway cannot see another's queue. So no "no" of its own can be true of a body. Only the relay chain can say that.

## The rule

The final block at a post's number has its line, or another. In the second case the post is lost, and the answer has `lost_to`. So is a post whose ancestor is lost. Nothing else frees a body.

| option | |
|---|---|
| Wait 5 s, and then read a quorum's lists | The last fix. It misses a body that has not left its gateway, and its waiters held their bundles |
| 409 once the rival is included | An included block can lapse or be found invalid |
| A lease, so that one gateway has the chain | It makes "no" true only by dropping the last holder's queue. Not built |
| No refusal while another gateway might have the body | A team would never get past a bundle that is truly invalid ([1622](../../bugs/bug-1622-refused-by-new-rules.md)) |
| **409 only for a final block** | Chosen |

The sign of a loss is a member that is present, and not a flag on the other answers. So a proxy's error, a dropped connection and a code that a program does not know all mean "keep the parent".
A validator cannot slip one in, since the library keeps only the code and the words of its errors, and builds each status from a proof.

The other cases that got 409 now have codes with other statuses, since a program may look only at the status.

## What it costs

One rival for each block, among four validators on one busy machine. The time runs from the rival's first post until its 409, with a second between tries.

| the winner is final | aaa20719, median (most) | now |
|---|---|---|
| at once (20 blocks) | 0.11 s (0.14) | 0.19 s (0.39) |
| after waiting about 6 s for its rate (3 blocks) | 5.0 s, and it could be false | 6.1 s, and two posts |

The first row compares a release build with a development one. Behind a long queue, a rival now waits for all of it. A rival costs one hash where it cost up to three encodings, and no list from a quorum.

**It deleted less than we guessed.** The plan said 800 lines. The sources gained about 170, of which 80 are `submit --parent`. What went is the guessing: the comparison of heads and chunk roots parent by parent, the memory of wishes, and the wait with its lists. These stayed:

| what | why |
|---|---|
| The table from old ids to new ones | A post names its parent by id, and nobody else has the header of a block that was only queued. A line is of no use without that header |
| Signing a queue again on its parent's twin | Without it, a lost file and a change of validators would drop blocks that got 200. The line now says which twin it is |
| 500 where an earlier post may be taken, and the lists before a 413 or 422 | The new rule needs neither. But the last release promises both, and its programs rely on them |
| Comparing bodies | Blocks of versions 1 to 3 have no lines |

The new gateway can drop the first if a post names its parent's line.

## A second envelope

A body that is prepared twice can get two envelopes. The second may stand for the first only if its team did not name the `take` or `time_ms` in which they differ.

| option | |
|---|---|
| Remember the wishes, in memory or on disk | A restart or a standby lacks them (1856), and an old disk has wrong ones (2061) |
| The post names `take` and `time_ms` again | It was the plan. But a program of the last release names them only to `/prepare`, so it would get 200 for a block that takes other messages |
| **Two bits in the envelope's mark** | Chosen. Its last byte was zero, which now means "both were named". So no bundle grows, and old ones get the careful answer |

## Blocks from before lines

The first block above those of version 3 begins its line with its parent's id. If a queue crosses without its first file, that id is a guess, and another gateway's twin has another line.
So a difference of lines makes no such block lost. Its body is compared, or it ends as `expired`. Each of its descendants [begins a line too](../../bugs/bug-2521-a-guessed-line-was-passed-on.md), so the same holds for them at any gateway.

## The tests

`teams_pay_once` has three teams at three gateways, through 24 crashes, three upgrades and a change of validators. In two runs, 536 payments were final once each, after 638 lost posts.
aaa20719 passes it too, so it guards the twins and shows no old bug. It fails if a team takes silence for a loss. The judge's rule `lost` checks every record. [These tests changed](../../reviews/changed-tests-final-or-lost.md).
