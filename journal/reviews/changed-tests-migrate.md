# Tests that changed when `lattice migrate` replaced the carry-over

The seal and its five commands are gone. The Python cases are in `testing/promises/migration_cases.py` and `revival_cases.py`, and the Rust tests in `crates/migrate/src/tests`.

| test | why | what replaces it | why that is as strict |
|---|---|---|---|
| `a_network_of_the_first_release_is_carried_over_whole` | It seals | `version_1_stopped`, and the same for versions 2 and 3 | Each has a queue, offenders, a waiting upgrade, a suspension, killed commands, old data that is refused unharmed, and every block's proof and bundle. The network is killed under load and one disk is lost, where the old test let it rest. Half an upload is now only in `the_first_releases_sealed_network_opens…` |
| `sealing.rs`, 11 tests, of which 3 were expected to fail | They test orders that are no longer given | `a_successor_has_the_blocks_and_orders_from_after_the_snapshot`, `a_gateways_queue_crosses…` | No order changes a chain's terms, so none has to be undone, and no old gateway runs |
| `stale_copy.rs`, 2 tests | They wait for a snapshot with every order | The same, and `the_frozen_rules_decide_the_whole_history…` | Orders after the snapshot are replayed, so nobody waits and none is left behind |
| `no_new_server_calls_a_block_final_that_was_left_behind` | The registrar can no longer restart the old network | `a_reviver_never_returns`; the old program's refusal in `version_1_stopped` | They show that the old network cannot go on. The verifiers' vectors for `left-behind` stay |
| `late.rs`, 2 tests, and the long test in `payments.rs` | They sealed | The same tests, with `migrate join` in the seal's place | One assertion changed: an expired proof may get 200 as well as 410, since it is now copied while its file is on disk. The other test removes those files, and requires the 410 |
| `crates/carry-over/src/tests.rs`: a changed file or snapshot is refused | The registrar signs no file | `no_changed_item_gives_a_successor…`, `no_byte_of_a_snapshot_can_change_what_it_gives` | They change every kind of item, and every third byte of three versions' snapshots |
| The same: the successor has all that the old network had; queued blocks are signed again | The crate is gone | `folders.rs` | It does that for three versions |
| The same: fuel means unsealed; a file for version 2 still founds that genesis | Neither can happen any more | Nothing | Carried genesis files still verify, by `golden/proofs` |
| The same: a malformed opening is refused, and a refused module stops only its chain | Chains now arrive as in a handover | The relay's tests of arrivals | A revival takes that very code |
| `a_directory_of_another_version_is_refused_as_such` | The command has another name, and the format is 4 | The same test | Only those two strings changed |
