# The long tier, played in pieces

**It has not passed.** `attacks` fails by [bug 358](../bugs/bug-358-hoards-on-small-machines.md), `ethereum_module` by bug 2983, and several parts were not played to their end. The cases and Rust tests showed no loss and no wrong answer. [The acts](promises-of-the-release.md) found three faults, of which two are open.

`.ci/run long PART` plays one of the parts that `.ci/run parts` names. **No part has been run through that command,** which builds first. Its tests were started one by one instead, on four to eight cores of a machine whose load was 100 to 450.
Cases and drills used release programs. The Rust tests used the test profile, also where the tier optimises them. The release's code is cba5358c.

## Each part

| part | commit | verdict |
|---|---|---|
| `long_promises` | db9eea03 | 109 of 111 cases held, `parcels` among them. The two others are below, and held once they were mended. The 18 upgrades and revivals [held too](the-operators-guides-followed.md), on that or a later commit |
| | cba5358c | 24 cases were played, chosen for posts, messages and archives, and all held, `trial_changes` in its second run. Five upgrades held too. The other cases were not played there |
| `lone_promises` | db9eea03 | `costly` held. The cases among 100 and 200, and `twenty_turns`, were **not played** |
| `acts` | db9eea03 and bde2b999 | **Not passed.** Of the 42 that cross no features, 18 held and 19 were not played. On crowded cores `restarts`, `disks`, `ageing` and `freeing` missed the minute, and `litters` made too few hand-ins. They were not played again. [Their page](promises-of-the-release.md) has the later runs, and the acts that cross features |
| `long_queues` | db9eea03 | Passed, with a longest wait of 43.8 s |
| `small_attacks` | db9eea03 | All five passed, `lax-backers` too |
| `long_real_time` | db9eea03, its 23 tests of the command with the fix of bug 3000 | 30 of 33 passed at once. The other three passed later, as said below, the test of a full day on cba5358c. The cause of its failure was not found |
| `long_simulated` | 30 tests on db9eea03, and 11 on 963754db | All 41 passed |
| `attacks` | 19 tests on db9eea03, and 4 on 963754db | **Failed.** 22 of 23 passed |
| `generated` | db9eea03 | **No verdict.** It was stopped after 22 CPU-minutes, without a failure |
| `search` | cba5358c | **No verdict.** It was stopped after at least 132 of its 500 runs. The worst wait that it had reported was 5 s |
| `planted_bugs` | ae9a55f9 | All 33 patches apply, also to the release. The 29 that name a test were caught, two of them once mended. They were played from one program with a switch for each, and not through `./run`, so most of their tests were not also run without the switch. The four that the search must find were **not played** |
| `install_line` | | **Not played** |
| `ethereum_module` | cba5358c | **Failed.** The rebuilt module has functions of the same sizes in another order (bug 2983) |

The shortage rule changed once more after these simulations, in d608b2b2.

## Every failure

| what failed | cause | since |
|---|---|---|
| `trial_changes` | The product's: an inbox waited 106 s for another chain's trial ([bug 3000](../bugs/bug-3000-an-inbox-waits-for-a-strangers-trial.md)). A second run with more output showed the same wait | Fixed. The case is stricter, fails on db9eea03, and held with the fix |
| `trial_changes` on cba5358c | Starved cores. Its trial did not end in 400 s. The four workers that ran it had got 19 to 27 s of CPU, and had waited 350 to 358 s for a core. Its messages did go on | It held in 167 s with at most two cases beside it |
| `every_home_is_lost_in_turn` | The test's. It deleted a killed service's disk while that service's validators were still ending | It waits for them, and held twice |
| `slow_chains_leave_a_late_chain_its_turn` | The product's. A shortage no longer spares cheap chains, so honest blocks waited 164 s where the test allows 40 | **Open,** as bug 358. The test is unchanged |
| `promtool_passes_the_metrics_and_the_alerts` | The product's. Three of a validator's counters were described under a name with `_total` twice | Fixed, and it passed |
| `a_new_project_builds_and_tests_as_its_readme_says` | The run's. Its network namespace had no registry | It passed with Cargo offline |
| `a_validator_with_a_full_day_…` | **Not found.** After its restart, the validator answered 4 of 500 requests for a ruling with 503 `not-synced`, which the test does not repeat. Five simulations and a build shared its eight cores, but nothing shows that they were the cause. It had 859 MB by then. The test ended before it checked memory and the disk | A second run was stopped while it still wrote the day, on half a core. A third passed, with the release program on ten quiet cores: 881 MB, and a longest wait of 0.73 s |
| The planted bug `a-post-takes-no-look` | The patch's. It only turned off the glance, after which a post takes a full look. So it had planted no bug | It skips both, and the first seeds catch it |
| The planted bug `skip-the-re-encode` | Its test failed at a false verdict, and the patch expected only later symptoms | It names that one too |

## The stage before

On dbfcd1be, 106 of 120 cases and 2 of 16 acts held. Eleven cases and 14 acts failed by [bug 2841](../bugs/bug-2841-final-beside-a-pending-timeline.md), `renewed_silence` by [bug 2844](../bugs/bug-2844-an-outbox-behind-a-quick-proof.md), and two cases by mistakes of the run.
These checks failed now and then:

| check | cause |
|---|---|
| `outside` | The test's. Another chain could get the liars disabled before the forger acted. With the forger 22 s later, it failed with just that message |
| `posts_end_with_a_quick_proof` | The product's: [bug 2840](../bugs/bug-2840-two-hiccups-stop-quick-proofs.md). Two pauses of 0.16 s show it |
| `retires` | The test's. It timed an outage by a late note |
| `revived_from_backups` | **Not found.** It held in 37 runs of 37, in 14 to 34 s, under load. No log of the hang was left. Only its repeated post and `migrate join` can wait for minutes, and a case that hangs now ends with a traceback |

[The changes to tests](changed-tests-tester-3.md) have had a second reader, but for the rows on revivals, `spared` and the strict `vouched`, which came later.
