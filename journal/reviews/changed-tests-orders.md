# Tests changed for plain terms

All Rust tests without a path are in `crates/relay/tests/machine`. `outgoing.rs` and `queues.rs` tested the sets of outgoing rules, which are gone.

| test | why | what replaces it, and why that is as strict |
|---|---|---|
| `queued_blocks_keep_their_rules_until_one_names_later_ones`, `an_upgrade_that_is_undone_drops_no_queued_block`, `no_three_upgrades_…`, `no_mix_of_orders_…` | They queued blocks under terms that a later order overwrote. No gateway confirms such a block now | `terms::queued_blocks_keep_their_terms_…` and `overtaken.rs`. Its gateway lags, signs by `choices_after` and confirms by `is_firm`, as the real one does. It also meets cuts of time, drops, snapshots and a change of validators. The case `overwritten_upgrade` shows the other half on real processes |
| `a_producer_can_put_an_upgrade_off_only_by_one_queue` | **A rule changed:** that end stopped a producer with state | The opposite, `an_upgrade_or_a_raise_never_stops_…`. The bound stays for cuts (`a_cut_spares_one_queue_…`) and for `--from` (`a_named_block_shuts_…`) |
| `lower_limits_spare_one_queue`, `higher_limits_…`, `limits_that_are_raised_twice_…`, `an_upgrade_that_names_…` | Their helpers | The same three, with the same counts, and with a cut of time too |
| `an_orphaning_does_not_bring_the_old_rules_back_for_later_blocks` | **A rule changed:** the old terms end when a block under the next is final, and not when it is included | `an_upgrade_outlasts_a_drop_…`. After the drop the gateway still signs for the new ones, and once one is included the old are refused |
| The other tests of drops, and bugs 1571 to 1575 | Floating starts | `an_upgrade_outlasts_a_drop_…`, `a_drop_moves_no_named_start_…`, `a_final_block_under_an_upgrade_…`, `a_slowed_chains_long_queue_…`, `orders::an_upload_may_replace_…` |
| `no_number_of_upgrades_…`, `a_full_quota_gives_way_…`, the expected failure of 2182 | They demanded that an upgrade wait | `orders::no_number_of_upgrades_waits_…`: 40 upgrades in a quota of two modules, where 2182's had five in a quota of five, and the queue is still taken |
| `only_the_queue_that_a_cut_of_bundles_spares_pays_…` | A distant cut lowered the mean at once, and the command guessed a cure | `a_block_from_before_a_cut_…` keeps the price of 3,000 ms and the credit. A distant cut now leaves the reservation, and `lower_limits_that_an_owner_can_call_off_…` shows that nothing is bought cheaply |
| `tenants::lowered_limits_spare_saved_blocks_…` | The window's edge is gone | It checks the most fuel of any choice, at the queue's edge, which was the true bound before too |
| `tenants::an_owner_cannot_pile_up_…`, `waiting_upgrades_are_few_…` | Three changes may wait, since the default one now counts | The same with three. An earlier cut replaces later ones of the same limit |
| `tenants::a_limit_that_only_a_later_module_fits_…` | New limits no longer skip the window | The later module starts at block 2 |
| `capacity::a_higher_rate_gives_blocks_of_the_former_size_…` | Its header took the newest terms | It names the old ones. The limits are unchanged |
| The expected failure of 1019 | It signed a kind of order that is gone | `no_registration_lacks_a_last_height`, beside the test of the last height |
| The three tests in the command's `reservation.rs`, with 2000 and 2001 | They tested the guess | `orders::no_cut_or_raise_states_a_mean_or_forgets_one` plays their orders |
| The gateway's `lost_disks::…_of_outgoing_rules`, `lost::a_refusal_by_new_limits_…` | Their stand-in includes nothing, so a post under the next terms is never confirmed | Their last post names the old rules. No assertion changed |
| `exits.rs`, `judge.py`, the case `spared_queue` | They read `outgoing` | They read the same from `schedule` |
| `exits::limits_are_said_to_start_only_where_they_do` | It demanded errors for orders that took effect only in part | Its orders now succeed, and each block from the start on must have the limit |
| The two in `exits.rs` of an order that waits for a place | Three changes may wait | They fill the third place first |
| `lost_gateway::…_under_outgoing_rules` | At one block an hour, a post under the next terms gets 429 | Its post names the old rules, and must still build on the stored block |
| The cases `cut_time` and `every_order` | A cut of time could drop blocks | In `every_order` it must now drop none. `cut_time` names a block, so that it still shows every dropped block ending |
| The expected failure of 880 | `Reach::has` cannot know of a consent | `needs_consent` for the same address, and a client that follows only with the registrar's signature |
