# Hand-over after the second stage of the bug round

This stage was for the limits and speed, and went on with losses and wrong answers. The landing check had refused [the first stage](reviews/the-first-fixes-of-version-5.md) too, for [a case that asked a starting validator only once](bugs/bug-4600-a-latecomer-is-asked-once.md). Both stages are version 5, which is not released yet.
[The known issues](../docs/known-issues.md) list what is open, and [each bug has a page](bugs/README.md) with its test and its cost.

## Open losses and wrong answers

| bug | what happens | was a fix tried? |
|---|---|---|
| 4760 | If all validators are restored from backups and are back within a moment, a running gateway can halt them only after they have forked | No. It was found last. **It can fail the landing check by chance,** and no test shows it reliably |
| 4521 | Whole homes that are restored from before a turn can revive a closed epoch, and fork | It now asks the network and the shared folder. Its page argues that the rest has no fix |
| 4640 | A revival can make a lapsed block final, if every proof of the lapse is lost | Fixed wherever a proof is left. **No test shows the rest** |
| 4013 | An archive that was down for a day, and has no source, misses blocks | No. Its page argues that a fix is a new feature |
| rests of 4019, 4020 | A revival frees the place of a block of versions 1 to 3, or one whose chunks or lists are lost | Fixed for other blocks. **No test shows the rests** |
| rest of 4541 | A standby drops a timed block that its team does not post again | Fixed for a repeat |
| 4065, 4070 | An Ethereum producer can date blocks back. A copy of a running node may not open | Not in this stage |
| rests of 4227, 4460 | A producer that bypasses our library; rules by hash alone, just after a follower's start | Not in this stage |
| 11, 12, 85; 36, 90, 1341, 1601 | As before. The first three are argued to have no fix, and the others are fixed in part | Only 1341, for imports |

Not reached: old bundles when leavers switch off early, a revival in the middle of a change, a sender that exceeds its keepers' room, and a repeat without `parent`.

## Speed and the limits

[The tables of 500 machines](measurements/version-5-on-500-machines.md) have every run, and what stands in the way.

| aim | outcome |
|---|---|
| The reference, 3.0 s | One run met it, and one did not |
| A third attacking, 10 s | Met, in one run |
| The target's load, 5 s for each class, and level for five minutes | **Missed** by up to 0.7 s. It was level for the two minutes that we played |
| The same when a quarter fail, 8 s | **Missed** by far |
| Twice the knee on 32 cores, and 60% of a burst's p99 | **Missed.** [The knee has not visibly moved,](measurements/small-blocks-on-32-cores.md) and the burst gained 15% in the one quiet pair. Past the knee it does a third more |
| Why that load once took 19.8 s | It did not show again, and no shortage began. [A model](bugs/bug-2901-fast-chains-fall-behind-on-full-machines.md) gives that picture, and its cause is fixed |
| 1,024 chains at once, and 800 after an outage, 15 s | Met, in one run each |
| Throughput, fair shares and quick proofs past the knee | **In part:** see [4047](bugs/bug-4047-less-work-past-the-knee.md), whose rest has no test |
| The three storms on half of their cores | Met, but only simulated |
| `second-crash`, `thin-links` | **Still missed** by their small copies. No fix was tried |
| `cascade-heavy`, lost packets, a thousand validators, the calm wait after a backlog, memory | Not played |
| One notion of overload | Not reached |

A drill can still run out of open files far past the knee, and no test shows that. Bugs 358, 4048, 4049, 4402 and the new 4700 are open, and lose nothing.

## Fixed

| where | known before | found in this stage |
|---|---|---|
| Gateways | 4002, 4540, 4542 to 4544, 4580, most of 4541 | 4603, 4742, 4743 |
| Revivals, moves and turns | 4004, 4482, 4520, 4560 to 4562, most of 4019 and 4020 | 4740, 4741, most of 4640 |
| Validators and the library | 2901, 4035, 4045, 4052 | 4641, 4660, 4680 |
| Payments, and Ethereum | The rest of 4226 | 4601 |
| The tests themselves | | 4600, 4602, 4620, 4621 |

These rules changed, and the stage's lead read each:

- [Each open dispute spares a vote in the others](decisions/approval/contradictions.md), among 96 validators or more. The tester could only read it, and one run among 500 played it.
- A shortage measures the machines anew when it begins, and ends once it holds nobody back (2901).
- [A revival runs saved blocks](decisions/epochs-and-versions/saved-blocks-in-a-revival.md), and heeds the proof of a lapse. An old queue may take a revived epoch's letters at any time (4004).

[Batches of signatures](decisions/approval/signatures-in-batches.md) accept what they did before, but now use our own pairing loop around the library's arithmetic.

## What the fixes cost

- **A post's 200 now waits until the block is stored:** about 0.3 s against 0.12, at round trips of 100 ms. This and `--disk-lost` break programs that follow version 4's documents. The changelog has the steps.
- A revival's shared folder takes about three times the pending bundles, and a hostile slow block can delay it. Nothing was run at full size.
- In a flood of disputes, an undisputed block gets up to twice the checks. A lone dispute's first round has 58% of the validators, and had 50%.
- A block that is over 4 s behind its chain's oldest may get no quick proof. A full machine spends CPU on quick votes.
- Among 16 to 199 validators, a busy one's small messages and syncs wait up to 25 ms. [That lost among 500](decisions/network/a-beat-for-small-messages.md), and its gain in smaller networks rests on one noisy run.

## The tester

One model that had written none of it tested this stage's changes, and found 4740 to 4743. Two lost data, and all four were in or beside the new fixes. Their scripts pass now, and **no tester has met those four fixes, or that of 4603.**
About 11,000 blocks that had got 200 all became final, through over 120 losses of a gateway's disk. It found the changed rules sound, mostly by reading. It did not try the fixes of 4540, 4541, 4543 and 4544.

Its leads that nobody followed: an import takes a block's earlier ids without a signature; `lattice move` from a backup of the first epoch after a move, a turn and a revival; and a second `rotate` that once brought no turn in 200 s.
A fourth, that retired keys could prove a lapse to a revival, is wrong: such a proof must be of the stopped epoch.

## The checks

The whole landing check ran on a merged tree halfway. It failed golden vectors that were not rewritten yet, and showed bug 4660. It passed on 738ed4ba, in a fresh clone, and only documents have changed since.
**A second run there, on d9f6499e, failed one case,** which is [bug 4760](bugs/bug-4760-a-short-outage-hides-a-restore.md). The last commit only records that bug, and has not had the whole check.
On the last fixes of revivals, `revived_from_backups` and `revived_before_arrivals` each passed 20 runs on 18 cores and 20 on two, all beside builds. The 17 other such cases passed five each.

- **Few tests on real time were played twenty times.** Most ran four to six times, and [the table](measurements/loops-of-real-time-tests.md) has the failures. The tests that were ported to `wait=received` were not looped.
- **One failure is not explained:** `sibling_empty_disk` once stood still for 61 s while its servers were shaken. `outside` once failed on a starved machine, and so did two small drills and the script of 4045.
- About 1,400 new seeds showed two faults of the simulator, 4620 and 4621. Few ran on the last code. The landing check draws three from the tree's hash, so **any edit draws others:** run it on the very tree that is submitted.
- [One page](reviews/changed-tests-in-version-5.md) has each replaced test with its second reading. Two revival cases and the simulator's rule for a damaged disk are milder, and hardly a case meets a post's default wait. The lead read the mended tests of 4600, 4602 and `exits.rs`, and the assertions of the moved tests of signatures, and found them as strict.
- The control of `a_flood_of_disputes_keeps_its_limit_on_a_crowded_host` is now a test of its own, which is expected to fail (4700).
- Many new unit tests were never run without their fixes. **The long tier was not played,** but for single cases and acts. It alone has the tests of 4741, and of parts of 4020, 4561 and 4562.
- The review's scripts that post during an outage and expect 200 now need `wait_ms=0`, and must take 202.

## What to do next

1. Bug 4760. Then new testers for the last fixes, the leads above, and the default wait of a post.
2. The long tier, which has never passed, and more loops of the landing check, plain and with `cases.py --shaken`.
3. Bugs 4070, 4065, 4047, 4700, 358, 4048 and 4049, and surplus checks when a quarter fail.
4. The review's longer list of promises and its checker, which are not in the project yet.
