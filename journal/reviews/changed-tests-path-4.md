# Tests that went with wide parcels

[The mechanism was removed.](../decisions/availability/wide-parcels.md#why-they-were-removed) All are in `crates/validator/src/availability/parcels/tests.rs`.

| test | what changed | why nothing is milder |
|---|---|---|
| `a_busy_checker_takes_just_…`, `only_a_check_that_would_wait_anyway_…`, `holders_replace_a_silent_wide_depot_…`, `the_wide_depots_of_a_burst_…`, `neither_a_dispute_nor_…` | Removed | Each switched wide parcels on, and tested only them |
| `the_backers_stock_each_depot_once_…` | It expects no wide parcels | Narrow ones must still come once, after the chunks, and within one flight |
| The other six | They run with the default policy, where they had wide parcels on | Their demands are unchanged |
