# The promises, checked from outside at the hand-over

A model that wrote none of the product compared [the list of promises](../../testing/promises/PROMISES.md) with the new manual, added P121 to P123, and aimed faults at them.
It found one loss of data, with a false "unknown": [bug 810](../bugs/bug-810-chunks-that-came-back.md), which is fixed. No proof or bundle was wrong, and no chain forked.

That bug came from an old plan of faults that no tier plays, and that had held on d7b9d78. Our new plans found nothing in the product. So replay old plans after a redesign.

All runs had seed 1. Up to nine networks shared six cores of a busy machine, so the waits say little about speed.
`backups`, `sleepers`, `racers`, `patchday`, `swapped` and `dim` are plans from a review of d7b9d78, and are not in the tree.

## On 754a8bc6

| what ran | requests | final blocks | longest wait, s | result |
|---|---|---|---|---|
| `expiry` | 33,060 | 530 | 2.2 | Held. |
| `gateways` | 25,005 | 1,179 | 15.6 | Held. |
| `disks` | 49,679 | 1,130 | 4.8 | Held. |
| `restarts` | 31,805 | 941 | 6.7 | Held. |
| `clocks` | 21,566 | 337 | 2.5 | Held. |
| `terms` | 21,096 | 934 | 20.6 | Held. |
| `ageing` | 35,120 | 3,253 | 8.2 | Held. |
| `blackouts` | 21,476 | 1,886 | 3.8 | Held. |
| `losers` | 16,456 | 421 | 19.8 | Held. |
| `pruned_losers` | 18,274 | 416 | 12.4 | Held. |
| `seven_losers` | 23,560 | 438 | 9.8 | Held. |
| `credits` | 10,072 | 416 | 20.1 | Held. |
| `lapses` | 16,513 | 343 | 1.3 | Held. |
| `long_queues` | 19,645 | 2,139 | 53.6 | Held. |
| `backups` | 18,248 | 456 | 5.0 | Held. |
| `sleepers` | 24,744 | 586 | 3.6 | Held. |
| `racers` | 8,348 | 536 | 4.0 | Held. |
| `patchday` | 37,896 | 680 | 4.0 | Held. |
| `swapped` | 18,491 | 406 | 1.4 | Held. |
| `dim` | 34,745 | 452 | 0.6 | **Failed: bug 810.** Two of 481 bundles failed the audit, and one of them got 404. |
| `revived`, `revived_late` | | | | **Failed: bug 810,** in three runs of three. A control without the fault held. |
| `lost_losers` | 2,780 | 52 | 0.5 | **Failed `recovers`,** by the check's fault. |
| `dark_change` | 6,124 | 299 | 5.9 | **Failed** in its first form, by the check's fault. |
| `late_successor` | 14,175 | 992 | 0.6 | **Failed** in its first form, by the check's fault. |
| `trial_changes` | 16,486 | 865 | 4.3 | **Failed** in its first form, by the check's fault. |
| `slow_backers` | | | | The old control held, and so did [the new case](../bugs/bug-762-slow-backers.md). |
| `costly`, on four cores of its own | | | | Held, with 297 core-seconds. |
| the drills `forgers`, `accusers`, `cheats` | | 400 | 3.4 | Passed. |

## On debug builds before the candidate

These were of main at about 7e325964, and from `no_hints` on of 4e661980. The last row is of the fix for bug 810.

| what ran | requests | final blocks | longest wait, s | result |
|---|---|---|---|---|
| `abstain` | 36,221 | 93 | 2.6 | Held. |
| `forged_certificates` | 7,866 | 106 | 3.3 | Held. |
| `movers` | 23,553 | 293 | 1.5 | Held. |
| `no_hints` | 24,591 | 103 | 12.1 | Held. |
| `repeated_hand_ins` | 4,012 | 86 | 2.2 | Held. |
| `unmeasured_chain` | 12,534 | 97 | 8.3 | Held. |
| `revived`, `revived_late` | | | | The first held. The second stored no loser, and so tried nothing. |

## On the candidate, e3e08028

| what ran | requests | final blocks | longest wait, s | result |
|---|---|---|---|---|
| `dim` | 30,836 | 426 | 2.4 | Held. |
| `failing_starts` | 23,942 | 660 | 4.5 | Held. |
| `unread_starts` | 12,492 | 287 | 2.1 | Held. |
| `outages` | 12,564 | 261 | 1.8 | Held. |
| `zeros` | 3,062 | 50 | 0.5 | Held. |
| `rot` | 8,680 | 66 | 0.4 | Held. |
| `removals` | 22,790 | 521 | 38.5 | Held. |
| `mounts` | 42,028 | 1,130 | 6.4 | Held. |
| `litters` | 21,708 | 373 | 1.6 | Held. |
| `crowds` | 21,272 | 304 | 5.1 | Held. |
| `handovers` | 13,947 | 394 | 1.9 | Held. |
| `torn` | 18,268 | 345 | 10.9 | Held. |
| `lost_losers` | 153 | 46 | 0.6 | **Stopped** before its first fault, since it had stored no loser. |
| `revived_late` |  |  |  | Held. |
| `dark_change` | 5,977 | 303 | 3.7 | Held. |
| `late_successor` | 12,307 | 927 | 6.0 | Held. |
| `moved_change` | 5,295 | 92 | 5.6 | Held. |
| `slow_readers` | 3,602 | 67 | 0.7 | Held. |
| `sluggish` | 2,986 | 135 | 20.0 | Held. |
| `trial_changes` | 16,581 | 831 | 1.5 | The judge crashed on a lapsed ruling. Mended, it passed the same record. |
| `.ci/run long_promises` | | | | Of 41 cases, 37 held, and those of bugs 36 and 85 failed as expected. **`costly` and `retires` failed.** It took 42 minutes and 2.3 core-hours. |

## On the second candidate, 1cc2ade6

| what ran | requests | final blocks | longest wait, s | result |
|---|---|---|---|---|
| `losers` | 17,403 | 410 | 10.7 | Held. |
| `zeros` | 2,871 | 48 | 0.6 | Held. |
| `credits` | 11,616 | 462 | 21.6 | Held. |
| `backers` | 18,579 | 566 | 8.3 | Held. |
| `lost_losers` | 2,744 | 49 | 0.7 | **Failed `recovers`,** by the check's fault. |
| `lost_losers` | 2,917 | 43 | 0.7 | Held, with the mended audit. |
| `long_queues` | 17,974 | 2,139 | 76.2 | **Failed `minute`:** see below. |
| `sluggish` | 3,132 | 131 | 20.0 | Held. |
| `dark_change` | 6,130 | 302 | 2.6 | Held. |
| `retires` | 20,763 | 562 | 1.9 | Held. |
| `revived`, `revived_late`, `unrecorded` | | | | Held. |
| `costly`, on four cores of its own | | | | Held, with 309 core-seconds. |
| `.ci/run small_attacks` | | 400 | 5.1 | Passed. |

The other 35 of the 62 acts, the tamperings and `testing/outside` were not played. Nothing here ran on the later fix of bug 840.
No network had over 96 validators, so the new ways of fetching among 200 or more were not tried.

## The failures that were no bug in the product

**`costly`** had 4 of 20 blocks final after 100 s. It needs about four cores, and we had put nine networks on six. With four to itself it held on both the old code and the new, at the same cost. The long tier now plays it alone.

**`long_queues`** makes up to 400 blocks due at once, and its producer asks for no proof until it has posted them all. On the crowded cores a post took 134 ms, where it had taken 55 to 70.
By what the other readers saw, all 2,139 blocks were final within 49.9 s of being due, and within 18.3 s of their post. The act is unchanged, so give it cores of its own.

**`retires`** called a retiring validator 76 ms before its clean exit was noted. The judge now excuses unanswered calls in the last second before such an exit, and passes the same record.

**`lost_losers`** stopped asking a restarted validator after 30 s, and has no other reader. A restart takes 38 s to be whole, so the judge never saw it. The audit now goes on asking.
The act also stores rivals until one has lost, as do `zeros` and `revived`.

A model that had not written them read and accepted those changes to `retires` and `lost_losers`, the new `slow_backers`, and `movers`, which has its first order again and replaces `last_mover`.
We were the second reader of the rule `earned`. It is exactly R6, and a test now holds it to the protocol's figures for 600 validators. It takes the certificate's level on trust.

## Our own mistakes in the new cases

- The judge took any chain with its own module for one that counts its blocks, so it called every head of a chain with messages wrong. Their producers compute those heads themselves.
- It also demanded answers from a successor to which no chain had moved yet, which R15 forbids. A successor now owes them once the change has settled.
- `late_successor` first waited 200 s for an adoption of 15 minutes to lapse. A shorter retention makes that a minute.
- In the first `no_hints`, the honest validators dropped no hint. In the first `repeated_hand_ins`, every hostile request was malformed, and we stopped `unmeasured_chain` for the same reason. Both cases failed, because they assert that their attack took place.
- The first `sluggish` held with a longest wait of 1.2 s. Two liars and a paused validator left no quorum, so hardly any waiting counted. It now has one liar.
