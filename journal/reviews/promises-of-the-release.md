# The promises, checked for the release of version 4

A model that wrote none of the product compared [the list](../../testing/promises/PROMISES.md) with the brief and the rewritten manual, and added P341 to P345. It then recorded what clients sent and got under faults and uneven load.

**Within the fault model, no record has a wrong answer, a lost bundle, a body that is final twice, or a lost or repeated message. But not every act held, and the step `acts` has not passed as a whole.** It found three faults, of which two are open.

| bug | state | by |
|---|---|---|
| [3030](../bugs/bug-3030-a-doomed-block-keeps-its-place.md): after a change and a revival, a refused block held up its gateway for good | Fixed | `rotated` |
| [3031](../bugs/bug-3031-a-queue-behind-a-twin.md): a failover can drop queued blocks of a chain with messages | **Open.** It can fail any act that crosses features | `ethereum_turns` |
| [3032](../bugs/bug-3032-a-lost-bundle-gets-410.md): a bundle that a revival has lost gets 410 within its day | **Open,** and outside the fault model | `ethereum` |

## The final code

These are of the release programs of cba5358c, all with seed 1, at most two networks at a time on four cores. Each was played once, and `outlived` was stopped after a minute for lack of time.

| act | what it crosses | requests | final posts | quick proofs | longest wait, s | verdict |
|---|---|---|---|---|---|---|
| `rationed` | A real shortage with wipes, failover, upgrades and messages | 15,005 | 1,349 | 612 | 31.1, from the grant | Held |
| `unlocked` | Two of seven deny their locks and censor; a blackout | 11,165 | 1,059 | 436 | 27.3 | Held |
| `betrayed` | A liar, loans and large bundles through a change | 10,363 | 944 | 553 | 20.4 | Held |
| `from_3` | Messages through the move from version 3, and a revival | 11,901 | 1,055 | 503 | 6.3 | Held |
| `rotated` | `lattice run` through a turn, lost homes, and a revival of that epoch | 29,403 | 2,677 | 2,046 | 20.9 | Held |
| `guests` | Loans, large bundles and a follower through a change, a revival and a blackout | 25,149 | 2,253 | 1,083 | 26.7 | **Failed `same`, once** |
| `ethereum` | Its nodes and gateways through the same three | 21,795 | 2,468 | 1,394 | 19.0 | **Failed:** bug 3032 |

**`guests`.** A gateway had taken a block that then lost to a rival. The rival's team failed over to it, repeated its post, and was rightly told that it was final. The rule took that for a fork, since nobody had asked about the loser's end.
We think that the answer is right and the rule wrong. The rule is unchanged, since no time was left for a second reader.

**`ethereum`** stopped before its drain and its audit. So `once`, `delivered` and `paid` failed for work that was under way or not yet read. The producing node had called every transfer final.

## Earlier builds

| build | held | failed |
|---|---|---|
| db9eea03, crossing | `unlocked` 1, `rationed` 2, `from_3` 2, `turning` 1, `revivals` 1 | `rotated` 1 and `ethereum_turns` 1, by bugs 3030 and 3031 and [a gap in `same`](changed-tests-tester-4.md). `ethereum` 1, by waits of up to 66 s. `betrayed` 1 and `rationed` 1, by `recovers` |
| db9eea03, others | `replacements`, `outages`, `unreadable`, `long_lost`, `zeros`, `crowds`, `losses`, `rollbacks`, `marks`, `write_offs`, `lost_chunks`, `chunk_zeros`, `jump`, `clocks` | `restarts`, `disks`, `ageing` and `freeing`, by `minute` alone, with waits of 119 to 309 s |
| bde2b999 | `workers`, `blackouts`, `moves`, `scars` | `litters` handed in 523 blocks of its 1,000. `rotated` 1, by waits of up to 157 s, a recovery of 98 s, and eight 500s that said "it may be final". `outlived` 1, by a recovery of 97 s and a mistake of its own |

**Most of those failures came with too little CPU,** when up to seven networks shared four cores with builds. In `ethereum` and `rotated` a plain status then took 4 to 11 s.
In `restarts` and `freeing`, the blocks that we sampled were final within 4 s of their posts, and the check's own client fell behind, since it follows one block at a time.
That is the likely cause, and not a proven one: **the five plain acts and `outlived` were not played again.** `rationed` used to slow its workers until every wiped disk was whole, and one then took 92 s. It now slows them for 50 s.

**`betrayed` 1 does recover.** Every validator is now asked every 3 s. On the final code the slowest was whole in 45.7 s. On starved cores one took 86 s, which the rule [wrongly counted](changed-tests-tester-4.md) as 95.

## The rules that changed

| rule | what was tried | result |
|---|---|---|
| A closed epoch serves without a quorum (bug 2849) | `rotated` on both later builds, and the new `outlived` on bde2b999 | No wrong answer or early expiry. The epoch was deleted only after its time |
| A fast validator does not call itself busy (bug 2940) | Two simulated overloads among 16 with five liars, beside 6 or 30 cheap chains that flatter the pace | As many signatures as before. The longest waits from acceptance were 36.3 and 20.8 s, against 37.3 and 26.8 |
| A pairing has at most 512 pairs (bug 2981) | 492, 512 and 513 pairs, and 3,036 calls with edge values of every operation | Only 513 traps. Nothing crashed, and the count of valid calls is as before |
| Reads at `/v1/locks`, which is unchanged | Validators that deny their locks | One of four changes nothing. Three make reads stale, so the check can see that |

The new ranks of called checkers concern networks of hundreds, and were not tried.

## The first known losses

All six scripts that showed them hold unchanged on db9eea03, and so does the plan `all_restored`, also with backups half a second apart. Five of the scripts and the plan were cases already, and are as strict. The sixth is now `plan_after_a_change`.

## What the simulator's random plans do not draw

They draw quick proofs and seats with wipes, old disks, liars and changes of validators, and gateways with failover and upgrades. Messages have seeds of their own, with lost disks and changes, and so have turns, without the service.
By our reading they draw no revival, no move from an earlier version, no survey of locks, and no Ethereum chain. A batch demands that some validator calls itself busy, and not that a shortage begins.

## Not checked

- These acts, on any build of this stage: `crossed`, `hindered`, `unread_starts`, `days`, `ahead`, `upgrades`, `forgetful`, and the 14 that last failed by bug 2841. Nor did `--tamper` run.
- Any act but those of the first table on the final code.
- Leaving and new terms under faults, liars during a turn, the bridge, and any network of over eight validators.
