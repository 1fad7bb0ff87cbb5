# The promises, checked from outside after the first release

A model that wrote none of the changes since d7b9d78 brought [the list of promises](../../testing/promises/PROMISES.md) up to date, and aimed six new acts at them. No saved block was lost, and no proof or bundle was wrong. It found bugs [325](../bugs/bug-325-gateways-in-turns.md) and [326](../bugs/bug-326-a-stranded-block.md).

## Every run

All used optimised debug builds, but for d7b9d78's release. Up to eight networks shared eight cores with other tests, on a machine with a load of 70 to 545. No limit was missed for want of CPU. *Before* a commit means its author's build from shortly before it landed, which may differ from it.

| commit | what ran | result |
|---|---|---|
| before 4855afd | `vouching`, `liars`, `terms`, `gateways`, `upgrades`, `handovers`, `torn`, `idle_tips`; outside `--short` | Held. The longest wait with a quorum was 23 s. |
| 4855afd | outside `--wide` | Passed, and caught 57 of 57 tamperings. A repair took 68 s of the 90 allowed. |
| d7b9d78 | outside `--wide`, to compare | Passed. That repair took 67 s. |
| 4855afd, d7b9d78 | two gateways in turns, and posts just after an upgrade | **Bug 325:** 12 of 103 refused, against none of 81. Every post got the new rules. |
| 4855afd | case `in_turns` | **Failed,** with 21 of 200 refused. Its control held. |
| before 192a550 | `workers`, in three forms | Held. The first two hit few runs, so the third aims at running workers. |
| 7c213a3 | `expiry`, `disks` | Held. |
| 7c213a3 | `ageing` | **Failed `freed`, by the check's fault:** it wanted a tip's proof to expire. |
| 7c213a3 | `long_queues`, first form | **Failed `minute` by bug 326,** and `minute` and `valid` by [the check's faults](changed-tests.md#in-the-second-check-from-outside-after-the-first-release). |
| e3c4c72 | `torn`; case `slow_backers` | Held. The relays picked 307 first steps and 413 second ones to tear. |
| e3c4c72, d7b9d78 | searches for bug 326 | A block with one running backer became final on both. Blocks were `received` just after five of six wipes of a fast chain's gateway. After a minute, one of 16 was, and none of 8 on d7b9d78. |
| 192a550 | case `stranded` | **Failed: bug 326.** Its control held. On d7b9d78 it cannot be set up. |
| 192a550 | `restarts`, `workers`, `ageing`; case `slow_backers` | Held. Workers got 1,922 signals, 29 of them aimed at running ones. |
| 964b5a1 | `upgrades`, `handovers`; case `in_turns` | Held. |
| 964b5a1 | `long_queues` | **Failed `minute` by bug 326:** 63 pieces of work never ended, after up to 144 s. |
| before "Let peers rebuild for a new disk" | `disks`, `expiry`, `idle_tips` | Held. The slowest recovery took 39 s. |
| the same | outside, in full | No promise was broken. The longest wait with a quorum was 8.4 s, and a repair took 63 s. |
| 192a550 | the tamperings of five new or changed rules | `queued` missed its own, since a validator's lost disk excused it. It is now stricter, catches that, and still passes both records of `upgrades`. |

The other acts and cases, the outside form for answers, HTTPS and the carry-over were not played. Of the new acts, only `long_queues` has failed on a faulty build.

## Two second readings

**The rule `unbeaten`** was sound, and missed a saved block that lost together with a parent which nobody had called saved. It now covers ancestors.

**The fix of bug 301** showed no hole by reading. In two runs of `upgrades`, with 2,629 blocks, no upgrade or undoing dropped a block at a gateway that kept its disk. Its price is that blocks under restored rules need not end the undone ones, which P88 notes.
