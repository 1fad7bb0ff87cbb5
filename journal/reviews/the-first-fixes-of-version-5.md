---
summary: "What the first stage of the bug round fixed and left, its testers, and what its fixes cost."
---

# The first fixes of version 5

This is as it stood at 38ec8e39. [The hand-over](../hand-over.md) says what is open now.

This stage landed the work that the landing check had refused twice, gave it the formats of [version 5](../decisions/epochs-and-versions/version-5.md), and fixed the worst bugs of an outside review of version 4. It began no work on speed. [The known issues](../../docs/known-issues.md) list what is open, and [each bug has a page](../bugs/README.md) with its test and its cost.

## Open losses and wrong answers

| bug | what happens | was a fix tried? |
|---|---|---|
| 4002 | A block that got 200 is lost with its gateway's disk | No |
| 4013 | An archive that was down for a day, and has no source, misses blocks | No |
| 4019, 4020 | A revival frees the place of a saved or stored block | No |
| 4004 | After a revival of over a day, a gateway that was moved from version 3 drops blocks that take a message | It is fixed for later gateways |
| 4520 | `migrate join` takes an unmounted disk for a lost one | None was found that keeps version 4's steps |
| 4521 | Whole homes that are restored from before a turn can revive a closed epoch, and fork | No. Three other ways there are closed |
| 4540 to 4544 | Around preparing a block again: a repeat's stated time is not kept, a standby drops a timed block, and a first id is forgotten. Damage brings a sender back, and a repeat misses a ruling | No. They were found last |
| 4561, 4562 | `lattice move` on a restored backup reports a false success, or a false damage | No. They were found last |
| 4065, 4070 | An Ethereum producer can date blocks back. A copy of a running node may not open | Half of 4065 is fixed. 4070 was not tried |
| 11, 12, 85; 36, 90, 1341, 1601 | As before. The first three are argued to have no fix, and the others are fixed in part | Not in this stage |

Some fixed bugs have a narrow rest, which their pages name and no test shows: 4226 (a kill between a payment's record and its output), 4227 (a producer that bypasses our library), and 4460 (rules by hash alone, just after a follower's start).

**4045 is fixed only in part,** although it was to be fixed first: a burst from 1,024 chains still waits over a minute. We measured that too late to try more, and no test shows it.
Also open, and losing nothing: 358, 2901 and 4047 (overload), 4035, 4048, 4049, 4052, 4402, 4482, 4560, 4580 and 2983. **4047 has no test,** since the simulator does not show it.
The review's list also has entries that were only read, such as retired keys at gateways, unauthenticated compiled code, and the bridge's lasting trust in old validators. We did not reach those, and not all are in the known issues.

## Fixed

| where | the review's bugs | found in this stage |
|---|---|---|
| The gateway's queue and mail | 3031, 4001, 4003, 4005 to 4007, 4028, 4029, 4031, 4037, 4043, 4051 | 4220, 4223, 4225, 4229, 4230, 4300, 4420 to 4424 |
| Archives, followers and HTTP | 4008, 4009, 4011, 4012, 4024, 4026, 4036, 4041, 4042, and the kind of 4044 | 4221, 4222, 4320 to 4322, 4460 to 4463 |
| Migrations and revivals | 3032, 4014 to 4018, 4021, 4027, 4030, 4038 | 4240, 4242, 4243, 4247, 4251 to 4253, 4480, 4481 |
| Turns, keys and moves | | 4241, 4244 to 4246, 4248 to 4250, 4254, 4255, 4400, 4401 |
| Validators | 4033, 4050, and the locked loop of 4045 | 4200, 4201, 4224 |
| Payments | | 4226 to 4228 |
| Ethereum and the verifiers | 4032, 4053 to 4064, 4066 to 4069, 4071 to 4077 | 4360, 4361, 4440, 4441, 4443, 4444 |

The refused work had already fixed 2645, 4010, 4022, 4023, 4025, 4034, 4039, 4040, 4046, and the deadlock of 4044. It had also broken version 4's proofs of a chain's tip, and its letters from idle chains. Both have their old bytes again.

These rules changed, all only in version 5: a chain may pass the others' backlogs in a shortage (4200), a hold ends a turn (4244), an answer to a dismissal is free (4250), an envelope may show 1,024 receipts (4229), and backups alone revive no epoch (4243). `lattice migrate` replays version 4 with today's rules, so **a rule that changes must stay as it was for that version.**

On 016863eb, the review's scripts for its worst bugs no longer show them, but for that of 4045. That of 4006 gives no verdict: its block had not ended after two minutes, and it held once with twice that wait.
Many new Rust tests were never run without their fix, among them some of bugs 4033 and 4045. The scripts of the review, and nearly all new cases, were seen to fail first. Bugs 4075 and 4401 have no test, and 4245, 4249 and 4251 have theirs partly or wholly in the long tier.

## What the fixes cost

- A gateway keeps dropped and replaced bundles, up to 6 GiB. A queue that is longer than its blocks' `max_age_ms` is prepared several times: 49 to 57 s, against 21.
- A follower whose source is down gives 503 where it gave 410. An Ethereum node that is 10 s behind gives an error, on which viem's wait for a receipt can throw (4442).
- A new disk rebuilds the chunks from before a revival without help. That is most of a day at full load, by calculation.
- In a shortage, up to twice the room can be pending while backlogs last.
- Most fixes were not timed. [A drill before and after](../measurements/first-fixes-of-version-5.md) had too few cores, and shows neither a cost nor a gain.

## The testers

All are models, and none had written what it tested.

| part | finds |
|---|---|
| The core | 4200, 4201, and 4224 a second time |
| Clients, with a record of 113,669 requests under 255 faults | 4220 to 4230. The record also showed 4002, 4003 and 4024. Its checker missed one planted change, so it does not show that promise in the run with liars |
| The operator's tools | 4240 to 4255, all in the service and turns, which nobody had tested from outside |
| The first fixes to the queue, with a record of 60,689 requests | 4420 to 4424. Four came with the fix of 4003 |
| The Ethereum fixes, and the contracts | 4440 to 4444, most from the fixes. Nothing in the contracts |
| The archive's fixes | 4460 to 4463 |
| The way from version 4, and the revivals' fixes | 4480 to 4482. Both kinds of upgrade held under load |
| The later fixes to the queue, with a record of 16,543 requests | 4540 to 4544 |
| The fixes of payments, turns and moves | 4560 to 4562 |

No tester has met the fixes of 4041, 4050, 4440 to 4444, 4460 to 4463, 4480 and 4481. Those of 4001, 4045, 4051, 4200, 4201, 4220, 4224, 4225, and most of the revivals' and the turns', were only read.
Leads that nobody followed: read errors on validators' files of untaken messages and of a halt; an import of letters on a full disk; a latecomer's `migrate join` after a further turn; a second `migrate export` with fewer folders; whether `admit` refuses a key that was disabled; and whether honest backers let several interpreted chains begin a shortage.

## The checks

Version 5's genesis changed every draw, and three checks of the landing tier failed by that. Two tests had relied on their draws. The third was the strategy `unmeasured-chain`, and [a fault of the shortage rule](../bugs/bug-4200-a-slow-block-begins-a-shortage.md). The whole landing check then passed on 016863eb. 
**On 1780e3c0, in a fresh clone, it failed one test:** a new seed showed [bug 4580](../bugs/bug-4580-a-lost-rival-is-not-named.md), which is open. The next commit only records that bug and pins its seed as an expected failure. Being another tree, it draws other seeds, so its passing does not mend anything. The whole check was not run on it.

[One page](../reviews/changed-tests-in-version-5.md) has each replaced test with its second reading, and [another](../measurements/loops-of-real-time-tests.md) the runs and failures of the tests on real time. Several changed tests were merged before their loops had run. The tests that did not change were not looped.

**The long tier was not played,** but for its tests of shortages and overload. Of those, `a_flood_of_disputes_keeps_its_limit_on_a_crowded_host` fails in its control without liars, at 32.6 s against 30. It does so without the new rule too, and we have not found the cause.
