# Hand-over at the release of version 4

This stage mended the landing check, played the long tier, measured the targets and cut the manual. No format changed. [The known issues](../docs/known-issues.md) list what is open.

## The checks

The third stage's commit failed the landing check. [We found four faults that could do that,](reviews/changed-tests-lead-4.md) two in the product and two in cases. Three more showed on the way: [a lock](bugs/bug-2873-a-lock-that-a-child-still-held.md), and [two races in the Ethereum tests](reviews/changed-tests-evm-4.md).
On cba5358c, `.ci/run` then passed but for one case, which has been mended. The only later change to the product is how `lattice gateway queue` reads its arguments. This page was written before the run on the final commit.
An earlier run was stopped halfway, on a machine with a load of 300. It failed a type check, since mended, and a drill of 6 s in which nothing became final in time.

**The long tier [has not passed](reviews/the-long-tier-in-parts.md).** `attacks` fails by [bug 358](bugs/bug-358-hoards-on-small-machines.md), `ethereum_module` by [2983](bugs/bug-2983-the-ethereum-module-is-not-reproducible.md), and some acts as below. Of its 129 cases, most held on an earlier commit. Some parts have no verdict.

## The main job

[One page](measurements/where-the-time-goes.md) says where the time goes, and what stands in the way. These are p99s in seconds, on 500 machines of two cores, one run each.

| | aim | version 3, as planned from | the third stage's two builds | bde2b999 |
|---|---|---|---|---|
| `full-reference` | 3.0 | 5.3 | 3.18, 3.72 | **3.37** |
| `full-target-light` | 5 | 12 to 14 | 5.14, 8.77 | **19.76** |
| `full-third-malicious` | 12 | 15.7 from acceptance | 17.4 | **13.88** |
| A quarter down; 0.5% lost | | | | 5.03; 3.71 |

**All three aims are missed, and the light load is worse than version 3's.** Its fast chains waited to be accepted, probably in a shortage ([2901](bugs/bug-2901-fast-chains-fall-behind-on-full-machines.md)). Each column had other machines.
**The released code was not played there.** A script of the lead's published an older build under its name. That lacks [the rule for validators with room](bugs/bug-2940-a-flood-began-a-shortage.md), which did not help the light load among 64.
[Spare checkers](decisions/approval/the-slowest-checkers.md) gain 0.16 s among 200, in turns. [The comparison with version 3 on one machine](measurements/the-path-on-version-4.md) met a noisy host, and judges no aim.

## Losses and wrong answers

| bug | state |
|---|---|
| [3031](bugs/bug-3031-a-queue-behind-a-twin.md) | **Open.** On a chain with messages, a failover can drop queued blocks that got 200. The team must prepare them again. The judge still fails an act that meets it |
| [3032](bugs/bug-3032-a-lost-bundle-gets-410.md) | **Open,** outside the fault model. A bundle that a revival has lost gets 410 within its day |
| 11, 12, 85; 36, 90, 1341, 1601 | Unchanged. The first three are argued to have no fix, and the others are fixed in part |
| 2849, 2870 to 2873, 2960, 2980 to 2982, 3000, 3030 | Fixed. That 2870's cause was the one seen, and 2960 the hang of `revived_from_backups`, are inferences |

[The independent record](reviews/promises-of-the-release.md) of cba5358c has 124,781 requests in seven acts, of which five held. `ethereum` failed by 3032. `guests` failed the rule `same` once, which its reader takes for the judge's mistake, unproven.
Of the 42 plain acts, 18 held on earlier builds, five failed on crowded cores and were not played again, and 19 were not played. [The new ranks of called checkers](decisions/approval/the-slowest-checkers.md) were read, and not attacked.

## Targets

| target | state |
|---|---|
| Known losses at their root | The six scripts and `all_restored` hold. **Not met:** the README still lists losses within the fault model, and no cost of halts is recorded |
| Upgrades from versions 1 to 3, and `rolled_back` | **Met** on cba5358c. Losing 40 disks of 100 was **not played** |
| [The gateway](measurements/the-gateways-targets.md) | Most rows met, three only on a calm machine. **Missed:** the chain of 100 ms, at 132 of 200 blocks. Mail is not on the core. 999 of 1,000 seeds passed, and the other's bug is fixed |
| [Simulated waits](measurements/the-path-on-version-4.md) | `burst` **met.** `small` **missed** at 1.41 to 1.45, and `worst` on one seed of three. `third600` and `full-target` were not played |
| [The meter](measurements/the-meters-targets.md) | **Missed:** 40 s of execution a second, not 60; 255 MB, not 300; 76 checks, not 62. The storms and one seed of the attack met. A sixfold count took 173 s on starved cores, and may be a regression. **Bug 358 is one:** a shortage no longer spares cheap chains |
| [Ethereum](measurements/the-ethereum-chains-targets.md) | Rates, 64 validators, kills and precompiles **met,** swaps in two runs of three. **Missed:** 411,000 gas for a proof, and a restart took 13.8 s once |
| Turns | Twenty among 16 held in the third stage only. **The turn among 200 has a case that has never run** |
| [Memory](measurements/memory-over-an-hour.md) | **Not shown.** At 18 blocks a second the heap is level, and resident memory still gains 0.25 MB a minute |
| The manual | **Met:** under 19,000 words, and a README under 800. Much of the cut moved to this journal. [A newcomer](reviews/a-newcomer-follows-the-manual.md) and [an operator](reviews/the-operators-guides-followed.md), both models, followed it |
| The landing check in 25 minutes, ten times in ten | **Missed:** about 35 minutes, and not repeated |
| Planned deletions | Explained for [the gateway](decisions/gateway/what-is-not-on-the-core.md), [the node](decisions/epochs-and-versions/what-was-not-deleted.md) and [the second harness](decisions/testing/two-outside-checks.md). The flags of overload and `unparsed.rs` stay too. Wide parcels went to `experiments` |

## Replaced tests

Each is in `reviews/changed-tests-*-4.md`, with its check and its second reading. Five tests went with wide parcels. The judge's exemption after a revival is stricter again.
Nobody else has read the 31 validators of `reads_wait_for_no_unsigned_block`, or the wait from the grant in the act `rationed`.
The three tests of spare checkers, and those of 2871 and 2873, were never seen to fail. The fix of the drill's late hosts has no test. [The shortage rule's tests](reviews/the-shortages-tests-seen-to-fail.md) caught 27 planted faults of 27.

## What to do next

1. Bugs 2901 and 358, which are both the shortage rule's. Put its flag in the drill's report, and let small reservations keep their floors. Then play the released code on 500 machines.
2. Bug 3031, and settle the rule `same` in `guests`.
3. On a quiet machine: the rest of the long tier, the sixfold count, 40 lost disks of 100 and the turn among 200.
4. Make the Ethereum module's build independent of its folder, and have `lattice --version` tell releases apart.

## Lessons

- A test that fails now and then can be made to fail always: [hold rulings back](../experiments/late-rulings/README.md), or make it cheap and repeat it. Two such failures were the product's.
- Check a program's hash before a costly run.
