# The tests that changed with the first fixes of version 5

Each was read by a tester who had written none of the changes. All are models, and read the diffs without running them. Tests that only gained a version number or a new field are left out.

## Milder than before

| test | why it changed | what it no longer checks |
|---|---|---|
| `a_slow_hand_in_outlasts_long_polls_and_idle_connections` | A sleep stood for a poll's being seated | That 1,100 polls evict the oldest. It may send up to 2,300 |
| `a_follower_rebuilds_the_state_from_an_archive_…` | Two payments and a start had to fit into 12 s | That another gateway's blocks, fetched after a crash, are served once they have expired. Only their fetching is checked, in another test |
| `any_culprit_is_found_in_a_few_blocks` | The Ethereum node's search is new | It allows 45 tries, not 12. They are counted differently |
| `upgrade_from_2`, `upgrade_from_3` | They share code with version 4's case | That the kept queue is the second epoch's. Every queued block must still become final |
| `key_changes.rs`, and the cases that use `gateway_cases.drop` | A dropped block keeps its bundle | A start on a disk that has a drop without its bundle |
| `behind_a_twin`, `behind_a_twin_after_a_revival` | They now expect `final`, as bug 3031 needs | That a block which is dropped behind a twin frees its place |
| `expiry.rs` | Two now expect `final`, as bug 4029 needs | A repeat on a parent that is both `expired` and the tip |
| `stored_under_a_new_key`, `joined_under_a_new_key` | They get their drop from `queue drop` | That the drop took effect. That has since been put back |
| `crowded_out.rs`, its test of 8 s | Seating all squatters and finality shared that time | Finality in 8 s. The block must be stored by then, which is before any squatter leaves, and be final in a minute |

## As strict, or stricter

| test | why it changed |
|---|---|
| Two in `crates/cli/tests/workers` | A slow interpreted run could start the compiler, which was counted as a worker. That failed the last landing check |
| `lost_gateway.rs` | It took any report for `Stored`, and slept for the validators' end |
| `asks_for_availability_votes_are_dear_…` | With the fair event loop, no queue forms on a disk that takes no time. Its reads now take 5 ms |
| `the_next_leader_shows_a_notarization_…`, `an_overdue_block_is_checked_by_…` | Each relied on a draw that version 5's genesis does not give |
| `overwritten_upgrade`, `stored_before_a_change` | Their set-ups raced the chain's rate, and each lost once on crowded cores |
| The producer's `ends.rs`, `disks.rs` and `lost_disks.rs`; `final_under_its_first_id` | A change of keys no longer drops a queue, so they get their drop in another way |
| `dropped_mail`, `shifted_mail`, `too_old_after_a_restart`, `mail_answers` | A block that is too old is prepared again, so they state its time |
| `twins_with_other_messages` and `failover_cases.fail_over` | The bundle must stay, and the block become final |
| `a_follower_begins_with_nothing` | It demanded the false 410 of bug 4026 |
| The bridge's `forgeries.test.mjs` | Pages come from `makePage` |
| `faults.test.mjs` | A node that has just started says that it is syncing. A compiler stopped the test's own proxy |
| `a_balance_cannot_be_forged`, `vectors::with_witness`, `recorded_calls` | The node runs the rules' own EVM |

Nobody else has read two changes to the helpers of the gateway's tests of followers, which came with bugs 4460 and 4462. They change no assertion.

## Marks

`slow_chains_leave_a_late_chain_its_turn` failed without a mark, and is now expected to fail (bug 358). `the_backlog_of_a_slow_spell_is_cleared_…` now holds, so its mark is gone. We do not know whether a fix or the new draws did that.

## The ten that a review expected to fail next

Four were changed: `crowded_out.rs`, `lost_gateway.rs`, `strangers.rs`, and the Ethereum devnet's ports. The starvation behind the cases of quick proofs was [already fixed](../bugs/bug-4046-two-late-ticks.md), and the cases that kill after `wait=final` [had been played with late rulings](changed-tests-lead-4.md).
The rest were taken up later, and the changes await a second reader.

| test | what was done |
|---|---|
| The two races in `exits.rs` | A relay holds the signed order until its rival has succeeded, so it always loses. It must exit with 1 and change nothing, and the same order must then succeed |
| `quick_proof_outlasts_its_gateway` | If the gateway had the ruling on its disk before the kill, the case goes on to its next block, of at most eight. One must come back with its quick proof |
| `revived_by_a_quick_proof` | Not changed. In 16 runs on crowded cores the ruling came 0.96 to 1.00 s after the quick proof, and the case only has to send seven signals |
| The range of CPU time in `heavy.rs` | Not changed. It allows 40 to 800 ms of the reference core, and 40 runs on crowded cores gave 199 to 297 |
| The seeds that come from the tree's hash | Thousands were not played, since each takes about 6 s of CPU. Run `new_seeds_keep_every_promise` on the very tree that is submitted |

## The changes that came with the last fixes

A model that had written none of these read their diffs.

| test | what changed | verdict |
|---|---|---|
| Every case and act, through `early.py` | A post that names no wait asks for none, and the case sees its 202 as 200 | As strict about the gateway's disk: such an answer is the old 200, and the judge already held a 202 to the same rules. But hardly a case now meets the default wait. In the landing check one test of the gateway pins it |
| `tamper.py`'s sibling | Nothing, but the record now has 202 where it looked for 200 | It would have found no post in some records. Mended |
| The Rust tests of gateways, the outside check and two Ethereum tests | They ask for `wait=received`, and demand 202 for 200 | As strict. No denial of a 200 was left that has become empty, and `crowds.rs` now refuses any success |
| The outside check's judge | A 200 must be stored, and a fork may not get 202 | Stricter |
| The simulator's checker, for bug 4620 | A gateway may tell again of a post that it called lost | Milder only after that gateway's disk was damaged or replaced |
| The simulator's operator, for bug 4580 | It also forces a block past a lost rival that an answer names | As strict: it still forces nothing past a block with a certificate |
| Three tests of a dispute's rounds | They pick their validator by its tranche | As strict. The pair "first round, highest tickets" no longer exists, and a new test covers the order |
| `revived_before_arrivals` | It gives `--disk-lost` | As strict |
| The cases of bugs 4019, 4482, 4520, 4521, 4561 and 4562 | Marks are off, or set-ups are truer | Stricter. `restored_homes_wait` is still expected to fail |
| `revived_before_a_ruling`, `revived_by_a_quick_proof` | Not changed, but revivers now run pending blocks | **Milder.** They would pass without the lock or the proof. Only `migrate/src/tests/promised.rs` still shows that each alone is enough |
