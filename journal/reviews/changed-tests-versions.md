# Tests changed for one version

The program no longer runs versions 2 and 3, so a test of what only they did has nothing to run.

| test | why | what replaces it, and why that is as strict |
|---|---|---|
| Expected failures under version 2: `an_upgrade_outlasts_a_lapse_…` (1150), `a_block_ends_all_that_an_upgrade_displaced_…` (1572), `a_slowed_chain_leaves_version_2_with_its_window` (1573), `a_liar_that_pads_its_votes_…` (1602), `a_spared_block_keeps_its_rate_…` (1630) | Deleted with version 2 | Each had a twin for version 3, which passed and was kept |
| `consensus/tests/consensus/stamps.rs` (three tests), `a_stamp_counts_in_the_root_under_version_3` | No stamp is outside the root | `the_root_covers_every_byte_of_a_snapshot` |
| In `relay/tests/machine/outgoing.rs`, the seven that founded version 2: its quiet minute, its four places, its cuts that spared only the window, and its order after a drop | They demanded version 2's rules | `queues.rs` had version 3's, until the orders were rebuilt |
| `version_2_has_no_first_beacon`, and the halves for version 2 in `capacity.rs`, `disputes.rs`, `long_trials.rs` and `tenants.rs` | The same | The other halves are unchanged |
| `no_queue_that_version_2_would_take_is_dropped_by_leaving_it`, `version_2_hands_a_slowed_chain_over_…` | They ran version 2 in this program | `old_records.rs` compares each block's choices before and after, on records that the old programs made. **It is milder:** only one set of replaced rules crosses |
| `a_beacon_becomes_the_seed_after_a_delay_…` | It began without a first beacon | It begins after that one, and checks its delay too |
| `sim/tests/sim/newest.rs`, and the seeds from 2³² and 2⁴⁸ in `.ci/run` | They were the runs of version 3, and of the change to it | Every seed, scenario and fuzzer plays version 4. **No simulation changes the version any more,** so that is tested on real processes only |
| `the_same_validators_rise_from_version_2_to_3_…` | No version rises in the simulator | The same run within version 4, with the same limit |
| `a_change_completes_while_half_of_each_epoch_run_version_2`, and the case `upgrade` | Releases no longer mix within an epoch | `upgrade_from_2` and `_3` check all that `upgrade` did across the change, and `retire_from_2` and `_3` the retirement |
| The case `second_cut` | It founded version 2 | The same orders under version 4 |
| `golden/protocol-3.txt` | One version | Its steps are in `protocol.txt`. `golden/release-2` and `release-3` pin the old formats |
| `a_validator_that_a_quorum_needs_crosses_a_long_run_of_skipped_views` | Its seed had put the silent validator's turn after the crossing. Under version 4 it led next, which added a whole deadline: 19.2 s, with a limit of 15 | The plan now silences it just after its turn. The limit and the seed stay |
| `quick_liars_do_not_keep_the_patience_…` (open bug 741) | Under version 4 its one seed loses 6 views, which passes. Eight seeds lose 6 to 9 | It asks the same of 16 seeds, and still fails |
| The consensus tests that register a chain | None can be registered before the first beacon | They make that beacon first |
| `every_kind_can_be_invented_and_each_of_its_numbers_set_to_an_edge` | A header with lines that are both zero has no encoding | That one edge must be refused, and all others must still decode |
