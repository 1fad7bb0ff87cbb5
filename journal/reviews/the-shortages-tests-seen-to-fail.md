---
summary: "Each test of the shortage rule against a fault that was planted for it. One simulated test misses its fault."
---

# The shortage rule's tests, seen to fail

[A patch](../../experiments/lax-backers/faults.patch) plants 27 faults in 92b70b7f, and the variable `MUT` switches one on. Without it, all the tests of this table pass. Each fault failed at least one.

| test | the faults that failed it, but for `never-begins`, which failed eight |
|---|---|
| `it_takes_a_majority_and_a_recent_word` | `old-word`, `future-word`. The size of the majority was not changed |
| `validators_are_asked_only_once…` | `always-asked` |
| `none_begins_while_all_floors_are_served` | `begins-when-served` |
| `in_a_shortage_lying_backers_gain_a_chain_nothing` | `relay-takes-all`, `none-under-way` |
| `the_queue_is_what_the_machines_clear…` | `long-horizon`, `no-turns` |
| `idle_chains_keep_nothing…` | `idle-grants-count` |
| `nor_do_idle_chains…` | `deep-idle-grants` |
| `it_ends_soon_after_the_last_word…` | `ends-at-once`, `ends-only-late`, `no-last-end` |
| `backers_work_ahead…` | `no-work-ahead`, `ahead-when-late` |
| `a_block_stays_until_it_has_a_grant…` | `producer-ignores` |
| `a_block_that_a_shortage_overtakes…` | `producer-ignores`, `producer-holds-taken` |
| `in_a_shortage_a_chunk_far_beyond…` | `holder-takes-all` |
| `a_validator_says_that_it_is_busy_only…` | `idle-signs`, `always-asked` |
| `one_with_room_says_so_only…` | `room-ignored`, `silent-in-flood`, `silent-in-shortage`, `no-backstop` |
| The three in `approval/pace.rs` | `always-fast`, `disputes-in-full`, `fast-for-ever` |

Each simulated test was played with one fault.

| test | fault | result |
|---|---|---|
| `a_flood_of_disputes_begins_no_shortage…` | `room-ignored` | failed |
| `a_flood_of_disputes_hides_no_true_shortage` | `silent-in-flood` | failed, with 65 s |
| `a_validator_that_keeps_waking_late…` | `idle-signs` | failed |
| `so_does_one_whose_ticks_are_late…` | `idle-signs` | passed. That fault only adds signatures |
| `when_approval_is_the_bottleneck_a_shortage_keeps…` | `never-begins` | **passed** |

**The last test does not show what its name says.** Its load keeps the 30 s without any shortage, so it shows only that validators sign.
We left it unchanged. `a_flood_of_disputes_hides_no_true_shortage` does need the shortage, but is in the long tier.
