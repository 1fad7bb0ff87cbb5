# A second reading of the tests that changed since aaa20719

A model that wrote none of the changes read the eight `changed-tests-*.md` lists beside the diff from aaa20719 to 85af2d21. It built and ran nothing, so no verdict says that a test passes, or fails without its fix.

It also compared the names of all Rust tests, and the Python cases' bodies, marks and tiers, between the two commits. No case has left the landing check, and none has newly been marked as an expected failure.

## Milder

| test | verdict | why, and what would mend it |
|---|---|---|
| `far_behind`: `a_validator_that_a_quorum_needs_crosses_…` | **MILDER** | It failed with 19.2 s against 15, and the fault's timing was then moved to the kindest moment. The rules forbid that. The old seed was merely lucky, so the test was probably wrong too, but nobody has shown 19.2 s at aaa20719. The slow order now has no test and no bug page. Play all four moments, and keep the slow one as an expected failure until it is fixed |
| The gate's `quarter-down` | **MILDER** | Its mean of 3,151 ms broke the limit of 3,137, and was recorded as the new base. The limits are now 3,340 ms, and 5,094 for the p99, which had 4,430. Sixteen seeds (2,994 and 2,989, each ± 46) are fair evidence that nothing got slower. But the mean's limit is now 12% above that figure, where it was 5%. Gate on those sixteen. `healthy` moved by under 2% |
| 1622: `a_refusal_by_new_limits_frees_no_body_…` | **MILDER** | The old test forbade the 413, and the new one demands it. What it adds is sound: no `lost_to`, and the team learns the true end. The old demand could not be met in general, and was an expected failure, so no passing check was lost. The bug was closed by a narrower promise |
| 2022: `repeat_in_the_dark` | **MILDER** | The stale `received`, which failed the old case, passes if it has `at_least`. A program that reads only `stage` is misled as before. The 503 for a read and the later `final` are new checks. This too was an expected failure |
| `sealing.rs`: `a_seal_waits_for_the_saved_blocks_of_a_suspended_chain` | **MILDER** | The seal is gone, but the promise is not. No replacement migrates a suspended chain that has saved blocks: `late` has none. Give it a queue in `stopped` |
| `no_new_server_calls_a_block_final_that_was_left_behind` | **MILDER** in part | A new migration leaves no such block. But the branch for `ProofError::LeftBehind` in `client/src/reads.rs` still serves networks that were sealed earlier, and no test of a server was found for it. `retired_validators_fork` covers the case of a handover |
| `late.rs`: the tip whose proof has expired | **MILDER**, slightly | It takes 200 or 410, and does not verify the 200. The second test demands the 410 only from a validator, and no longer from a gateway |
| Changes of version in the simulator: `a_change_from_version_2_…_in_a_storm`, and 24 seeds | **MILDER** | A handover from an old version still exists. `upgrade_from_2` and `_3` play it without a storm, and stop only a gateway. The list admits the loss |
| The batch of 96 seeds in `.ci/run` | **MILDER**, slightly | It could have stayed. The step plays 248 seeds, where it played 368. The 200 do now play the newest version, and there are new batches for gateways and mail |
| `no_queue_that_version_2_would_take_is_dropped_by_leaving_it` | **MILDER** | Only one set of replaced rules crosses, as its list admits |
| `no_mix_of_orders_…`, `no_three_upgrades_…`, `an_upgrade_that_is_undone_…` | **MILDER** in one respect | Every queued block had to get in. In `overtaken.rs` only those that `is_firm` accepts must, and that is the code under test. Its floors of 100 and 1,500 final blocks do not count confirmed ones, so it would pass if nothing were firm. Assert a floor for those. Its faults are richer than before |
| `nothing_new_is_signed_before_a_quorum_has_listed` | **MILDER**, harmless | It allows 10.1 s for a wait that is meant. It did not exist at aaa20719 |
| `lattice-sim --mail` | **MILDER** than its first draft | Its workload was changed after seeds failed: odd seeds send nothing to the sender itself. It did not exist at aaa20719. The reasons were not checked |

## The others

| test | verdict | why |
|---|---|---|
| Mail cases with `untaken_mib = 0` | as strict | Validators' copies would hide the losses that these cases look for. But `begin` sets it for 16 files of cases, of which many are not about mail. So their faults never meet the default, and `every_route` probes the new routes only with no room. The list does not say how far it reaches |
| `message_before_a_lost_one` | as strict | Its workload changed as its mark came off, but it has the same shape: the lost message is the last of a power of two. It demands seven messages, where it demanded one. It never asserts that the eighth is lost, apart from `ready` being exactly 7. The old workload with no room should be kept too |
| `restarted_new_disk` | as strict | The count is still exact, and the mark that fixed 1963 is still needed. The missing file of messages now holds `/readyz` back too, so the mailbox's own part rests on `mailboxes_by_readyz` |
| `every_order`, `cut_time`, `spared_queue`, `second_cut` | as strict | Two orders may no longer drop a block. `cut_time` names one, and `cut_time_spares_a_queue` has the old order without its mark |
| `judge.py` | as strict | `next_rules` reads the same choices from `schedule`. The rule `lost` is new, and no rule is gone. The list of rules in `changes.py` lacks `lost`, so `crossings` and `exchanges` do not apply it |
| 409 to `contested`: five gateway tests, `stored_under_a_new_key`, `stored_behind_a_rival`, `queued_behind_a_rival` | as strict | They demand the exact answer, and most the rival's id |
| `parent-failed`, `fail_over`, `wish_after_a_backup`, `rival_like_an_envelope`, rivals by their line, `Lost` | as strict | Each still demands one definite answer |
| Bug 1400, and votes that name a key | as strict, taken together | The old test's premise can no longer arise, and the new one shows that, with a control. No one test plays the backup from end to end |
| Stand-ins that sign, and `trust_epoch` | as strict | Lies are signed, so they are still read |
| `one_worker_serves_chain_after_chain_…` (unlisted) | demands a removed mechanism | A worker keeps to one chain. The new test has the same runs, exact counts, and checks every worker |
| `the_switches_of_the_mechanisms_…`, and CI's `mechanisms` (unlisted) | demands a removed mechanism | The patch is pinned. Nothing replaces it: CI no longer shows that each named test fails without its mechanism |
| `--trust-leavers` in `changes.py` (unlisted) | as strict | The same members leave. It is given only beyond a third, and `expect_refusals` checks the refusal |
| The rest of `sealing.rs`, `stale_copy.rs`, and the whole carry-over | demands a removed mechanism | `version_N_stopped` adds load, kills and a lost disk |
| `stamps.rs`, version 2's halves and expected failures, and the mixed epoch | demands a removed mechanism | Version 2 no longer runs |
| The case `upgrade` | demands a removed mechanism | Its rolling restart is gone. Its checks of data are in `upgrade_from_N` and `retire_from_N` |
| `a_producer_can_put_an_upgrade_off_…`, the other tests of outgoing rules, `exits.rs`, and the limit of three in `tenants.rs` | demands a removed mechanism | The rules changed, and the new bounds are exact |
| `sim/tests/sim/newest.rs`: two fuzzers and `cheats` (listed only as a file) | demands a removed mechanism | They were a second run for the newest version |
| Bug 741's 16 seeds, bug 1019, the edge of zero lines | as strict | The limit of 741 is the same, and it is still an expected failure |
| Scenarios, the simulator's checker and plans, `testing/outside` | as strict | No limit or seed in a scenario changed. The checker and the plans gained a chain and checks |

## Not reached

- The replacements' bodies in `relay/tests/machine/{orders,terms,old_records}.rs`, `crates/migrate/src/tests` and `thirds/lines.rs`. They were matched to the deleted tests by name and by their lists, as were most of `outgoing.rs`, `queues.rs` and `sealing.rs`.
- Unit tests inside `src` (880, 2000, 2001, the beacon's delay), the golden vectors, the JavaScript verifier's tests, and the planted bugs' patches.
- The tutorial, `signer.py`, `liar.py`, the gateway's `stand_in.rs` and `endings.rs`, and parts of `client/tests/thirds`.
- Tests that are wholly new.
