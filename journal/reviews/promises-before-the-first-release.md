# The promises, checked from outside before the first release

These are the runs of [`testing/promises`](../../testing/promises/README.md) up to d7b9d78.

| commit | what ran | result |
|---|---|---|
| 5a09828 | all acts, seeds 1 and 2 | `days`, `jump`, `ahead` and `hostile` failed, through bugs 1, 2, 5, 16, 19, 41 and 43 |

## On 6ef07ea

Up to six acts shared six cores, which were mostly 40 to 80% busy. *The first form* is this check as it was written for 5a09828.
*The present form* has the same acts, a producer that knows the stage `dropped`, more rules, and the acts of `fixes.py`.

| form | act | result |
|---|---|---|
| first | `expiry`, `gateways`, `disks`, `restarts`, `clocks`, `days`, `jump`, `ahead`, `storm` with seed 1 | Held. All 27 tamperings were caught. |
| first | `terms`, `storm` with seed 2 | **Failed `minute`, by the check's fault.** Its producer does not know `dropped`, which the fix of bug 18 brought. It polled one dropped block to the end, for up to 221 s, and never posted it again. |
| first | `hostile` | **Failed `pending`: bug 41.** Included blocks waited for up to 88 s. The honest chains waited 0.4 s. |
| present | `expiry`, `gateways`, `disks`, `restarts`, `clocks`, `terms`, `days`, `jump`, `ahead`, `storm` with seed 2 | Held. The first form's judge also passes this record of `terms`. |
| present | `hostile` | **Failed `pending`: bug 41,** with 89 s. |
| present | tamperings | 35 of 37 were caught. The two others had changed a late retry, which their rule leaves out. They now change a first post, and all 37 are caught. |
| present | `losses`, `rollbacks`, `liars`, `forgetful`, `backers`, `names`, `flood` | Held. The longest wait was 5.5 s. |
| present | `rot` | **Failed `kept`, `served` and `recovers`: bug 51.** Each disk had been repaired, and after a restart of all about 47 chunks and proofs were missing at each. |
| present | `blackouts`, three runs | Held. The first waited for repair while a validator was off, which cannot always end, so the second waits for `/readyz`. The third has seed 2, and adds blocks that are never included. |
| present | `blackouts` with `SYNCS_LIE=1` | Failed, as this control must. |
| present | `ageing`, first run | **Failed `freed`.** Bundles were served 100 s after they were final, with a retention of 24 s. A chunk also waits for up to four periods, which took 20 s each. The act now hurries those, as `days` does, within the same 96 s. |
| present | `ageing`, second run | **Failed `freed`, by the check's fault.** Every old bundle got 410, but the 1,050 small blocks of the hurry took 643 kB, against a limit of 392 kB. The rule now allows 500 bytes for each, and also demands that no older file is left. |
| present | `ageing`, third run | Held. |

| case | result |
|---|---|
| `jump_then_wipe`, `start_ahead`, `lost_proof`, `final_is_unknown`, `stale`, `step_forward` | Held. |
| `doors`, `devnet` | Held. |
| `too_slow` | Held, with 58 s. The machine was too fast for it to show bug 31. |
| `lost_proof` in its first form | Held, but it shows nothing now: the chunks outlive its outage. |
| `final_is_unknown` in its first form, and `expiry_after_an_outage` | **Broke P41.** A bundle is served after 52 hours, if the network was off for them. The control held. |
| `lost_ruling` | **Broke P37 and P42: bug 5.** The invalid block was called unknown after 287 of its 340 s. A first run, with half the retention, ran out of time before it asked. The control held. |
| `two_wiped` | **Broke P59 and P65: bug 36.** The control held. |
| `slow_start` | Held among four validators, with 14 s. **Among 16 it broke P64: bug 43.** No block was final in 65 s, nor in 67 s in a second run. Both controls held. |

The full form of `testing/outside` also passed, and caught its 45 tamperings.

### Whether the changes since the first form were as strict

- **`final_is_unknown` was less strict.** Its first form also demanded 410 for a bundle after an outage of 52 hours. That failed after the fix of bug 1, and the demand was dropped, though P41 makes it.
  It is back as `expiry_after_an_outage`, which is expected to fail. For bug 16 the new form is stricter, as it also asks after the tip's parent.
- **`lost_proof` is as strict.** It asks at the same age in retentions, and first makes sure that the chunks are gone.
- **The judge was less strict in two ways, and both are mended.** It let a gateway say `dropped` of a block that had long been final, where `refused` was caught; it now allows that for only 13 s, or while the gateway or the network is in trouble. And it took `no-record`
  from a gateway that had lost a block, or as the answer to a post on a young parent, where 404 was caught.
- **`days` passes without seeing anything expire,** in both forms, since its outages no longer age anything. `ageing` waits for real expiry in its place.

Disks that are replaced in turn also break P41, as each gives a whole life to what it restores. In the first run of `ageing`, a bundle was served after 327 s, which is 13 retentions. No rule forbids that yet.

### What these runs do not reach

P13, P14 and P16 need hundreds of validators. P25, P33, P71, P76, P79, P80, P82 and P83 were not played, nor the sandbox of P30, dishonest founders (P34) or the memory of P67.
Nothing was run on a later commit, so the later fixes of bugs 5, 43 and 51 have yet to pass `lost_ruling`, `slow_start` and `rot`.
The new acts were not run on 5a09828, so it is not shown that `names`, `flood`, `liars` and the others fail without their fixes.

## The old order of `ageing`, and bug 31's ending

| commit | what ran | result |
|---|---|---|
| c61d3b4 | `freeing` | Held. |
| c61d3b4 | `slow_backers` | **Failed: bug 31.** The delivery had not ended after 120 s. |
| 00d856f, a debug build | `freeing` | Held. |
| 00d856f, a debug build | `slow_backers` | Held. It ended after 25 s, and the replacement became final. The control held. |

## On f3f20d8

Each act ran once, unchanged, on a release build, by a tester who wrote none of the code. Up to five acts shared five cores.
Those were about 90% busy for the first five acts and for half a minute of `days` and `ahead`, and mostly 40 to 80% otherwise. `hostile` ran alone.

| act | result |
|---|---|
| `gateways`, `restarts`, `disks`, `blackouts`, `rollbacks`, `losses`, `expiry`, `forgetful`, `ageing`, `freeing` | Held. The longest wait was 15.9 s, and the slowest recovery 27.1 s. |
| `rot` | Held. It had failed through bug 51. |
| `hostile` | Held. Included blocks waited for up to 26.8 s, where they had waited 89 s through bug 41. |
| `terms`, `clocks`, `jump`, `liars`, `backers`, `names`, `flood` | Held. The longest wait was 10.1 s. |
| `days`, `ahead` | Held. The longest waits were 38.4 and 37.4 s, probably because the producer posts a whole burst before it asks for a proof. |
| `disks` and `restarts`, in the first form | Held. |
| `storm` with seed 1 | **Failed `recovers`, five times, and so `played`.** See below. It was not run again. |

In that `storm`, one of seven validators withheld its chunks. After a wipe, `chunks_missing` and `inventories_in_doubt` stayed at 1 or 2 to the end, over six minutes later.
After the next power cut they also stayed at 1 on three validators that had lost nothing in it, and two of those had not been wiped before.
The act waited for repair until its 400 s were over, so it made no last audit. All 887 pieces of work became final, within 2 s, and no other rule failed.
The system is at fault, not the check. It fits the doubt that P60 and operating.md allow for up to a day: a block that few hold can be neither rebuilt nor shown to be unsaved while a liar is silent.
The block itself was not identified. That doubt now follows any start, since the disk may be an old one, as protocol.md says. The same seed held on 6ef07ea, but a seed does not fix the timing.

Not reached: `storm` with other seeds, the cases of `cases.py`, the control of `blackouts`, and the other acts of the first form.
The tamperings were begun, and stopped after 40 s without a result. No act was run on the fixes that came after f3f20d8.

## On 125200a

| act | result |
|---|---|
| the 17 acts that are not named below | Held. |
| `storm` with seed 1 | **Failed `recovers` and `played`: bug 90.** |
| `freeing`, `ahead`, `hostile`, `flood` | Not reached. |

## On ffa79cf

Each act ran once, unchanged, on a release build, by a tester who wrote none of the code. Up to ten networks shared ten cores, which were mostly 40 to 90% busy.
`hostile` and `flood` had no other act beside them, but a build ran on four of the cores at idle priority.

| act | result |
|---|---|
| `expiry`, `gateways`, `disks`, `restarts`, `clocks`, `terms`, `days`, `jump`, `ahead` | Held. The longest wait was 10.2 s. |
| `ageing`, `freeing`, `losses`, `rot`, `rollbacks`, `liars`, `forgetful`, `backers`, `names`, `blackouts`, `flood` | Held. The longest wait was 14.5 s, and the slowest recovery 29.7 s. |
| `hostile` | Held. Included blocks waited for up to 25.7 s. |
| `storm` with seeds 1 and 2 | Held. Seed 1 has the silent holder, and its slowest recovery took 22.4 s. A seed does not fix the timing, so this does not show that bug 90 is gone. |
| `starts`, new | Held. |
| `vouching`, new | Held. Validators gave 81 tips that were over a second old, and the gateways none in 2,839. |
| `vouching` on 125200a, as a control | Failed `vouched` five times, as it must. The three that were looked at missed a block by under 0.1 s. |
| `removals`, new | **Failed `alive`, seven times, by the system's fault.** See below. Nothing was lost. |
| `replacements`, new | **Failed `kept`, `served` and `recovers`, by the system's fault. Final blocks were lost.** See below. |
| tamperings | All 38 were caught. |

The rule `vouched` is new. It was applied afterwards to the records of the older acts, and held in all.

**Removed bounds (P29).** If the file in a store's `-bounds` folder is removed, the validator stops when it next tries to remove that file itself, with "blob missing".
A restart repairs it. operating.md says that it keeps running, and so it does if only `chunks` and `archive` go.

**Replaced files (P1, P2, P19, P60).** The fix of bug 110 looks only for a segment's name. If a copy has taken that name, the validator goes on saving into the old file, which no folder has,
and says `chunks_missing` 0. After that had happened to each of four in turn, and all had restarted, newer blocks could not be rebuilt.

Shorter trials with one chain did one thing under each of four running validators in turn, and then restarted all:

| trial | result |
|---|---|
| the files of `chunks` and `archive` are replaced, two runs | **51 of 91 final blocks were lost, and 43 of 94.** |
| the files of all folders are removed | **Each validator stopped,** as in `removals`. All 196 blocks were kept. |
| the files of `log-record` and its copy are removed | Held. |
| nothing is done | Held. |

| case | result |
|---|---|
| `jump_then_wipe`, `start_ahead`, `lost_proof`, `lost_ruling`, `final_is_unknown`, `stale`, `step_forward`, `slow_backers`, `doors`, `devnet` | Held. |
| `slow_start` | Held, with 11 s. |
| `expiry_after_an_outage`, `two_wiped` | **Broke, as expected: bugs 85 and 36.** |

Not reached: `too_slow`, `costly`, the controls of the cases and of `blackouts`, and the first form. `starts` was not run on an older commit, so it is not shown that it fails without the fixes.
The promises that "What these runs do not reach" names above were again not played.

## On 7ac3736

Both failures above belong to bug 110. After their fixes another tester ran `removals`, `replacements` and `starts` once each, unchanged, and all three held.

The short form of `testing/outside` ran 29 times, five side by side, and failed once: a validator said `not-synced` for a moment. The machine's wall clock had jumped by 17 s just then, which the plan does not foresee.

## On 870fcab

Each act ran once, on a release build, by a tester who wrote none of the code. The older acts were unchanged. About a dozen networks shared twelve cores, which were 50 to 95% busy.
`hostile` and `flood` had no other act beside them.

| act | result |
|---|---|
| `expiry`, `gateways`, `disks`, `restarts`, `clocks`, `terms`, `jump` | Held. The longest wait was 13.2 s. |
| `losses`, `rot`, `rollbacks`, `liars`, `forgetful`, `backers`, `names`, `blackouts`, `removals`, `replacements`, `starts`, `vouching` | Held. The longest wait was 34.7 s, in `blackouts`, and the slowest recovery 26.1 s. |
| `storm` with seeds 1 and 3 | Held. The longest wait was 20.1 s. |
| `hostile`, `flood` | `hostile` held: included blocks waited for up to 21.4 s. `flood` held, with a longest wait of 30.4 s. |
| `freeing`, `ageing`, `days`, `ahead` | **Failed `minute`, by the system's fault,** with 113, 110, 101 and 86 s. `freeing` also failed `freed`. See below. |
| `moves`, `overlays`, `deadlines`, `unread_starts`, `queues`, `tips`, all new | Held. The longest wait was 37.7 s, in `overlays`. |
| `outages`, new | **Failed `minute`, `recovers` and so `played`, by the system's fault. The network stopped for good.** See below. |
| `swaps`, new, in its first form | **Failed `alive` once, by the check's fault.** See below. |
| `swaps`, in its present form | Held. |
| tamperings | All 40 were caught. |

The rule `certain` is new. It was applied afterwards to the records of the older acts, except `days`, `ahead`, `restarts`, `starts`, `hostile` and `flood`, and held in all.

**Ten posts a second (P11).** After the fix of bug 62 each post waited for a quorum's word, and validators asked for that only on a tick of 100 ms. So a gateway took under ten posts a second,
where the chain may have 50 and these four acts offer 16 for up to a minute. The backlog grew to 50 s, and the producer, which posts before it asks for proofs, added the rest. Each block was final about 0.25 s after its post.
`freed` allows room only for the small blocks that the producer has seen saved, which were 80 of about 900. No old file was left.

**A start during failed reads (P17, P57, P65; bug 143).** Three of four validators started while their reads failed for 6 s. Each took its intact record of votes for a damaged one, fenced itself, and removed that record.
A short trial with two of four showed that another restart does not help, and its control held. `unreadable_start` in `cases.py` is that case. Failed reads without a restart held, also at all four at once.

**An older record of votes, written over a running validator's.** One of four had begun a new generation since the copy, took the old file for a replacement, and stopped with its message. operating.md allows that,
but the act had not foreseen it. Nothing was lost, and nobody was fenced. The act now allows a stop in that step alone, and only with that message.

Not reached: the cases of `cases.py`, and the control of `blackouts`. The new acts were not run on older commits, so only `outages` is shown to fail without its fix.

## On 5c7dc2a

This commit has the fixes of both faults above. The same tester ran these acts once each, unchanged, up to nine side by side.

| act | result |
|---|---|
| `days`, `ahead` | Held. The longest waits were 10.4 and 9.3 s. |
| `outages` | Held. The slowest recovery took 12.2 s. |
| `moves`, `overlays`, `deadlines`, `unread_starts`, `queues`, `tips`, `vouching`, `storm` with seed 1 | Held. The longest wait was 5.3 s. |
| `freeing` | **Failed `freed`, three times.** `minute` now held, with 5.3 s. It was not run again. |

**Space that was not freed (P41).** Four retentions after the last large bundle, three of four validators still had 5.3 to 7.4 MB of chunks, against a limit of 0.9 MB. On 870fcab each had 0.6 MB.
No older file was left, so the large chunks must have been copied forward. Every old bundle got 410, and nothing was lost. The cause was not found, and nothing shows that the check is at fault.

Not reached on this commit: `ageing`, and all other acts.

Another tester ran `freeing` three more times on 5c7dc2a. It failed `freed` each time, which is bug 145. `vouching`, `liars` and the case `unreadable_start` held there, and that case failed on 870fcab, as it must.

## On f7e8981

Each act ran once, but for `lives`, on a release build, by a tester who wrote none of the code. The older acts were unchanged. Up to a dozen networks shared six cores, which were mostly 40 to 95% busy and at times full.
`hostile` had six other networks beside it, and `flood` two that were ending.

| act | result |
|---|---|
| `expiry`, `gateways`, `disks`, `restarts`, `clocks`, `terms`, `days`, `jump`, `ahead`, `storm` with seed 1 | Held. The longest wait was 25.2 s. |
| `ageing`, `losses`, `rot`, `rollbacks`, `liars`, `forgetful`, `backers`, `names`, `blackouts`, `removals`, `replacements`, `starts`, `vouching` | Held. The longest wait was 31.9 s, in `blackouts`, and the slowest recovery 27.6 s. |
| `moves`, `overlays`, `deadlines`, `outages`, `unread_starts`, `swaps`, `queues`, `tips` | Held. The longest wait was 18.0 s. |
| `hostile`, `flood` | Held. In `hostile` included blocks waited for up to 40.1 s. The longest wait in `flood` was 20.6 s. |
| `freeing` | **Failed `freed`, three times: bug 145,** although this commit has a fix for it. See below. |
| `mounts`, `failing_starts`, `slow_links`, `last_days`, `scars`, `crowds`, all new | Held. The longest wait was 6.8 s, and the slowest recovery 35.4 s. |
| `write_offs`, `lost_losers`, `lost_chunks`, all new | Held. The slowest recovery took 59.4 s. |
| `unreadable`, new | **Failed `served`, six times, by the system's fault.** See below. |
| `long_lost`, new | **Failed `recovers`, three times, by the system's fault, and so `played`.** It made no audit. See below. |
| `lives`, new, in its first form | **Failed `played`, by the check's fault.** Its plan does not fit into 400 s. No other rule failed until then. |
| `lives`, in its present form | Held, after 592 s. It has the same plan and rules, and 700 s, as `ageing` has. A maintainer has checked that change. |
| the case `manners`, new | Held. |
| tamperings | All 40 were caught. |

**Space that was not freed (P41).** Four retentions after the last large bundle, three of four validators had 1.8, 5.5 and 5.7 MB of chunks, against a limit of 0.9 MB. No older file was left, and every old bundle got 410.

**503 after the disks work again (P42).** All reads failed at four of four for 100 s. No block was denied, so the fix of bug 153 held. But bundles got 503 for another 23 s, probably because a store tries a failed read again
only after a pause that grows to a minute. Nothing was lost, also when each disk was then replaced.

**A slow end of repair (P57, P61).** After 220 s of failed reads at all four, three validators said `chunks_missing` 1 for 95 to 101 s, with no inventory in doubt. A trial without wipes gave 114 s at two, and it then ended by itself.
After 130 s of failed reads it took 7 s. By reading, the pause before a list is read again has grown during the outage. That was not confirmed.

Not reached: the other cases of `cases.py`, the control of `blackouts`, and `storm` with other seeds. Nothing here aims at bugs 123, 152, 157, 158, 161 or 175.
The new acts were not run on older commits, so it is not shown that they fail without their fixes. `mounts` exchanges two folders, and mounts nothing.

## After that check's finds

A maintainer ran these again on release builds, on six to nine cores beside other work.

| act | commit | result |
|---|---|---|
| `freeing`, twice side by side | e57e02f, with the second fix of bug 145 | Both held. |
| `unreadable` | e57e02f, with the fix of bug 181 | Held. |
| `lives`, `mounts` | 8cf63c0 | Held. |
| `long_lost` | 8cf63c0, with a try at bug 182 | **Failed `recovers` at one validator, and so `played`.** |
| `long_lost`, three times | db2bcde, a debug build that logs the parts of the count | **Two failed `recovers`,** after up to 103 s. One held. |
| `long_lost`, twice | with the fixes of bugs 182 and 183 | Both held. The slowest recovery took 14.5 s. |
| `outages`, `lost_chunks` | the same | Held. |

## On db2bcde

Everything ran once, on a release build, by a tester who wrote none of the code. The older acts and the forms of `testing/outside` were unchanged.
Up to a dozen networks shared six cores, which were mostly 85 to 100% busy. That was too many: three of the failures below probably came from it. None was run again.

| form of `testing/outside` | result |
|---|---|
| wide, short | Passed, and caught 57 and 47 tamperings. |
| full | **Failed check 14, once.** It caught its 47 tamperings. |
| answers | **Failed checks 8, 14, 18 and 51, and so 0.** It did not reach its last fetches or its tamperings. |

| act | result |
|---|---|
| `expiry`, `restarts`, `clocks`, `storm` with seed 41, `ageing`, `freeing`, `losses`, `rot`, `rollbacks`, `liars`, `forgetful`, `backers`, `names`, `blackouts` | Held. |
| `removals`, `replacements`, `starts`, `vouching`, `moves`, `deadlines`, `outages`, `unread_starts`, `swaps`, `queues`, `tips` | Held. |
| `lives`, `mounts`, `failing_starts`, `slow_links`, `last_days`, `unreadable`, `write_offs`, `lost_losers`, `lost_chunks`, `scars`, `crowds` | Held. |
| `long_lost` | Held, although this commit has bug 182. So it does not always show it. |
| `overlays` | **Failed `minute`, with 62 s: bug 180, on full cores.** |
| `storm` with seed 42 | **Failed `schema` once, by the check's fault.** |
| `zeros`, new | **Failed `counted` and `recovers`, by the system's fault, and so `played`.** Its audit did not end. |
| `marks`, new | **Failed `owned`, three times: bug 188.** The step that leaves the owner's mark held. |
| `chunk_zeros`, `litters`, both new | Held. In `litters` honest backers refused every far number, so it does not reach bug 187. |
| tamperings | All 42 were caught. The 43rd came with the change to `schema`, and was caught by itself. |

| case | result |
|---|---|
| `jump_then_wipe`, `start_ahead`, `lost_proof`, `lost_ruling`, `old_chunks`, `final_is_unknown`, `stale`, `step_forward`, `slow_start`, `unreadable_start`, `doors`, `devnet`, `manners` | Held. |
| `expiry_after_an_outage`, `two_wiped` | **Broke, as expected: bugs 85 and 36.** |

**A new disk said that it lacked nothing, and had no chunk (P60).** In `zeros` one of four got a new disk while no other could be read. From the time that one other could, it said `chunks_missing` 0 for 117 s, without any of 48 chunks.
It restored them only when the next disk was replaced. By reading, the others had written their chunks off, and gave its repair short lists and denials. Two of them also said 1 for 164 s after their reads worked, which is bug 182.

**`lattice submit` turned a valid block away (check 51),** twice, with "the rules of final blocks are not kept". By reading, a rival became final between its reading of the tip and its request for the rules. That is the system's fault.

**Waits on full cores (checks 8, 14 and 18, and `minute`).** Four requests for a tip got 503 after 4 s without a quorum's word. Posts took 1.2 to 2 s where one was due every 0.6 s, and 0.2 s where 14 were due each second, which is bug 180.
A wiped validator took 133 s to be whole, and went several times as fast once the cores had room. No answer was wrong in these.

**The rule `schema`** refused a 410 `dropped` that also had the members of its block's status, which the schema allows in words. It now holds those members to the schema of a status. The same record then passes.

Not reached: `terms`, `days`, `jump`, `ahead`, `hostile`, `flood`, the cases `too_slow`, `slow_backers` and `costly`, and the controls. `gateways` and `disks` were stopped after almost five minutes, without a result.

## After the last fixes, on 49077ed

Everything ran once, on a release build, on 15 cores that were mostly 50 to 90% busy. One later commit changed the programs: 7f53995, the second fix of bug 209, in the gateway's start.

| what | result |
|---|---|
| All four forms of `testing/outside` | Passed, and caught all their tamperings. |
| Every act but `terms`, with `zeros`, `marks`, `long_lost` and `overlays` among them, and `storm` with seeds 1 and 42 | Held. |
| `terms` | **Failed `siblings` once, by the check's fault.** It was not played again. |
| Every case | Held, but for `expiry_after_an_outage` and `two_wiped`, which **broke as expected: bugs 85 and 36.** |
| tamperings | All 43 were caught. |

**The rule `siblings`** already excused a saved block that was seen to be dropped. Here an upgrade dropped its parent, and nobody asked about the block itself, which had ended with it (P54).
The rule now also excuses a block whose parent the same gateway called dropped in between, with no restart. The same record then passes.
A second reader agreed that the rule was at fault, and found the first form of this change too kind in two ways: one drop excused that parent's children for ever, and also across a restart. Both are mended as that reader proposed.
