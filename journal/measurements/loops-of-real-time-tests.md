# Loops of the tests on real time that changed with version 5

Each row is 20 runs on two cores of the test's own, and 20 on the same two beside two spinning processes. One to ten runs were played at a time, each in its own network namespace. Builds often shared those cores, so the first 20 were seldom idle.

| test | checkout | failures, of the first 20 | of the contended 20 |
|---|---|---|---|
| crowded_out | 2a9cd0db | 0 | 0 |
| lost_gateway | 2a9cd0db | 0 | 0 |
| proven_reads_miss_no_quick_proof | 518770a7 | 0 | 0 |
| gateway followers:: | 67159ed3 | 0 | 0 |
| inboxes_miss_no_quick_proof | 518770a7 | 0 | 0 |
| rules_go_by_their_hash | 986e174b | 0 | 0 |
| a_watch_catches_up_by_pages | 986e174b | 0 | 0 |
| running_4_hands_over | 6e3eb183 | 0 | 0 |
| join_after_a_full_disk | 6d57806e | 0 | 0 |
| wrong_key_holds_the_queue | ebfc90c1 | 0 | 0 |
| revived_validators_move | 6d57806e | 0 | 0 |
| bad_sectors_stop_no_gateway | ebfc90c1 | 0 | 0 |
| workers: 3 changed tests | af675c51 | 0 | 0 |
| too_old_is_prepared_again | ebfc90c1 | 0 | 0 |
| edge archives:: | 56bcb45b | 0 | 0 |
| a_network_among_strangers | f184ebde | 0 | 0 |
| too_old_after_a_restart | ebfc90c1 | 0 | 0 |
| recorded_4_is_revived | 6e3eb183 | 0 | 0 |
| gateway followers:: (with 4322) | 56bcb45b | 0 | 0 |
| stated_heads_behind_a_twin | ebfc90c1 | 0 | 0 |
| a_follower_begins_with_nothing | b49907b6 | 0 | 1 |
| prepare_reads_the_archive | ebfc90c1 | 0 | 0 |
| unreadable_letter_is_not_passed_over | ebfc90c1 | 0 | 0 |
| moved_homes_are_revived | 3afd32cc | 0 | 0 |
| twins_with_other_messages | ebfc90c1 | 0 | 0 |
| ethereum operating.test.mjs | b49907b6 | 0 | 0 |
| an_inherited_queue_goes_on | f1750ec9 | 0 | 0 |
| revived_disks_are_replaced | 168c56ee | 0 | 0 |
| replaced | ebfc90c1 | 0 | 0 |
| a_follower_begins_with_nothing (merged) | 6a7f296d | 0 | 0 |
| no_command_costs_a_seat | 96c92c7d | 0 | 0 |
| gateway archives:: (existing) | 6a7f296d | 0 | 0 |
| join_after_a_full_disk | 168c56ee | 0 | 0 |
| stored_before_a_change | d84e8ccd | 0 | 0 |
| revived_without_proofs_or_chunks | 168c56ee | 0 | 0 |
| taker_after_a_days_stop | 168c56ee | 0 | 0 |
| overwritten_upgrade | d84e8ccd | 0 | 0 |
| gateway final_blocks_that_stay | 09322c94 | 0 | 0 |
| revived_validators_move | 168c56ee | 0 | 0 |
| ethereum faults.test.mjs, a gateway that misleads | 535080b8 | 1 | 0 |
| followers:: (with a_source_that_goes_down_in_mid_copy_causes_no_denial) | 8be8f8d9 | 0 | 0 |
| twins_with_other_heads | 367fffe1 | 0 | 0 |
| dropped_mail | 367fffe1 | 0 | 0 |
| twins_with_envelopes | 367fffe1 | 0 | 0 |
| sibling_old_disk | 367fffe1 | 0 | 0 |
| shifted_mail | 367fffe1 | 0 | 0 |
| stored_under_a_new_key | 367fffe1 | 0 | 0 |
| mail_answers | 367fffe1 | 0 | 0 |
| crowded_out (final) | 016863eb | 0 | 0 |
| sibling_empty_disk | 367fffe1 | 0 | 0 |
| joined_under_a_new_key | 367fffe1 | 0 | 0 |
| gateway key_changes:: | 016863eb | 0 | 0 |
| client expiry:: | 016863eb | 0 | 0 |
| proven_reads_miss_no_quick_proof | 367fffe1 | 0 | 0 |
| reposted_on_new_disk | 367fffe1 | 0 | 0 |
| revived_from_backups | 0b4ad6c9 | 0 | 0 |
| limits.test.mjs, bad requests, without its old balances | 9d271a7c | 0 | 0 |
| the bridge's network.test.mjs | 9d271a7c | 0 | 0 |
| quick_proof_outlasts_its_gateway | d1053445 | 0 | 0 |
| exit_codes_are_true | 3df7ee93 | 0 | 0 |

| failure | cause |
|---|---|
| `a_follower_begins_with_nothing` | A merge replaced the scripts under that run |
| "with a gateway that misleads it" | By reading, a compiler stopped the process that also runs the test's proxy. It now compiles first, and has since passed the few runs below |
| `revived_disks_are_replaced`, once in an earlier loop | Its set-up took it that all four validators had every chunk. It now waits for that |

The other two tests of `faults.test.mjs`, changed tests that are not in the table, and the new cases of the long tier were played only a few times.

## The whole landing check, after bug 4600

These ran on six cores, with up to 18 tests at a time. *Shaken* runs start a quarter of the servers up to 3 s late, and stop one for up to 0.5 s about once a second: see `cases.py --shaken`. *Hard* ones have 4 s and 1.2 s. Tests that are not cases were shaken from outside, a little less. "Before" is 38ec8e39, and "after" d1053445 or 3a568b8c.
**Most tests were played four to six times in all, not twenty.** So a test that fails once in thirty runs has probably not shown here.

| tests | programs | plain: failures, of runs | shaken | hard |
|---|---|---|---|---|
| The 194 landing cases | before | 0 of 272 | 3 of 400 | 1 of 201 |
| | after | 2 of 105 | 0 of 194 | |
| The 10 calm cases | before | 0 of 92 | 1 of 20 | |
| | after | 0 of 30 | 0 of 2 | |
| Rust test programs on real time | before | | 0 of 40 | |
| | after | | 0 of 16 | |
| 27 tests of `slow_real_time` | before | | 0 of 27 | |
| | after | | 0 of 27 | |
| `upgrade` | before | | 0 of 3 | |
| `outside --short` | before | 1 of 4 | | |
| | after | 1 of 2 | | |
| The Ethereum node's four files | before | 1 of 8 | 0 of 6, all `faults.test.mjs` | |
| | after | 0 of 5 | | |
| The bridge's two with a network | before | 0 of 6 | | |

| failure | cause |
|---|---|
| `revived_from_backups`, twice | [Bug 4600](../bugs/bug-4600-a-latecomer-is-asked-once.md) |
| `limits.test.mjs` | [Bug 4601](../bugs/bug-4601-a-refusal-ends-the-next-request.md), of the product |
| `outside`, before | [Bug 4602](../bugs/bug-4602-three-tests-that-failed-by-chance.md) |
| `long_gap_across_a_change`, twice | [Bug 4603](../bugs/bug-4603-a-late-read-loses-a-bundle-again.md), of the product |
| `outside`, after | Blocks waited up to 89 s. Its ten validators got 0.7 of a core beside some twenty other tests, made about one relay block a second, and declared a shortage. We take that for the cause, and did not repeat it under that load |
| `posts_end_with_a_quick_proof`, shaken | Two validators were each stopped three times within 6 s, so they counted as starved and cast no quick votes. That is why the case is calm |
| `replayed_moves`, hard | `chain show` gave up after 1.5 s, with no wrong answer. By reading, a command waits only 1 s for an honest answer after a liar's replay, and ours pass through a relay that was short of CPU. Not changed |
| `sibling_empty_disk`, shaken | **Not explained.** A gateway on a new disk took up a stored block, which then got no certificate for 61 s. No hand-in was logged as failing. Three unrelated cases stood still in the same minute, and all four went on within 7 s, so we suspect the machine. But others ran as usual. It did not return in 144 such starts, nor in 10 more runs of the case |

Shaking finds a case that asks too early. It hides races that need a quick machine or a quick proof, since shaken validators count as starved. Bug 4603 showed only in plain runs, so play both kinds.
