# The promises, checked from outside under ticks, lapses and epochs

A model that wrote none of the changes since 585fc26 added P100 to P110 to [the list of promises](../../testing/promises/PROMISES.md), and aimed new faults at them.
It found a wrong answer ([bug 520](../bugs/bug-520-orphaned-by-a-twin.md)) and lost data ([bug 521](../bugs/bug-521-no-record-while-a-holder-is-paused.md)). Both are fixed. No proof or bundle was wrong, and no chain forked.

## Every run

All used optimised debug builds. Three networks at a time, and briefly up to five, shared six cores with other tests, on a machine with a load of 50 to 270.
*Before* a commit means its author's branch from shortly before it landed. The first of these had the same code for disks, ticks and repair as b33f3a37.

| commit | what ran | requests | final blocks | result |
|---|---|---|---|---|
| before b33f3a37 | `losers` | 21,480 | 386 | Held. Two new disks of four gave all 403 bundles. |
| | `pruned_losers` | 22,675 | 400 | Held. All had expired before its audit, so only its 2,106 reads of bundles count. |
| | `credits` | 15,030 | 542 | Held. |
| | `many_upgrades` | 14,353 | 500 | Held. |
| | `last_days` | 30,735 | 567 | Held. |
| | `blackouts` | 20,891 | 1,845 | Held. |
| | `in_rhythm` | | 36 | Held. |
| | `lapses`, first form | 26,327 | 321 | **Failed `unbeaten`:** see below. |
| | `crossings`, first form | 43,355 | 2,254 | **Failed: bug 520.** |
| | `crossings`, second form | 60,379 | 2,752 | **Failed: bug 520,** and `minute` by the check's fault. |
| | `unrecorded`, three early forms | | | Held, since they missed the fault. |
| b33f3a37 | `ageing` | 34,631 | 3,508 | Held. |
| | `unrecorded` | | | **Failed: bug 521.** Two of four bundles were lost. Its control held, and so did the case on d7b9d78. |
| before e74d944e | `crossings` | 63,075 | 2,874 | Held. 897 numbers had two ids or more, and the longest wait was 34 s. |
| | `lapses` | 18,383 | 418 | Held. One trial cleared, and one convicted. |
| | `handovers` | 16,360 | 473 | Held. |
| | `storm` with seed 3: ten validators, two liars, a retention of 15 s | 34,237 | 736 | Held. |
| | 60 chains of tiny blocks for three minutes, with a retention of 30 s ([bug 221](../bugs/bug-221-a-sync-for-each-block.md)) | | 9,634 | 50, 37 and 57 blocks a second. Disks stayed level, and memory went from 67 to 80 MB. This checks no answer but the tips. |
| before cdbb355d | `unrecorded` | | | Held. |

`ageing` had a wait of 50 s, and `storm` one of 52 s. In both the check's producer was behind in asking for proofs of blocks that were final.

The other acts and cases, the tamperings and `testing/outside` were not played. Nor was a change of validators with liars, a trial or a lapsed adoption, or a part that rejects its block.

## Wrong guesses, and changes to the check

**Bug 521 took four forms of its case.** A block that waits for its rate is renewed by its backers, which gave the absent validator its chunk. With short ticks the record came before the pause.
With the pause too early, the new disk lacked the winner too, and so never said 0. `losers` replaces disks just as fast, and held, because there every holder answers during the repair.

**A saved block can lose.** A valid block that overruns its time lapses, and a sibling takes its place, as R19 intends. The API's page had promised otherwise, and now names the exception.
`unbeaten` now excuses a block only if the act made it overrun and the record has its `lapsed` ruling. The same record then passes.
In that first form the forgery was a cheap child, which an ordinary dispute caught. Now the slow block is the forgery.

**A full queue is no promise of a minute.** `crossings` keeps 80 blocks queued on chains that reserve one a second. They moved at 1.2 to 1.9 a second, and a paused gateway's waited up to 68 s from their post.
A block's minute now begins when it is within 30 of the final tip, and `pending` applies too.

**The watchdog** against an act that hangs is 1,500 s, where it was 400 to 700. A restarted validator now takes 40 s to say that it lacks nothing, and acts wait for that after each restart. No promise's limit moved.
