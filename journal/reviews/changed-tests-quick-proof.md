# Changed tests: signed refusals and the quick proof

| test | why | what replaces it | why that is as strict |
|---|---|---|---|
| `proxies_end_a_delivery_only_if_…` | An unsigned refusal ends no delivery now | `proxies_end_no_delivery_and_are_blamed_if_…` | The same five networks must report the wall exactly where they ended before, and none may end |
| The stand-ins of the client's and the gateway's tests | Their `too-slow` would count as silence | They sign it | The tests are unchanged, but that `a_block_that_is_too_slow_for_every_backer_ends` now demands the ending `TooSlow` |
| `a_low_ticket_checks_at_once_…`, `an_overdue_block_is_checked_…` | Approvals go to the two backers too | The same tests | They demand exactly the team and the backers, once each |
| `a_validator_that_is_no_candidate_collects_nothing` | Its validator happened to be a backer | The same test, with one that is neither | `a_backer_adds_approvals_up_and_calls_nobody` has the other case |
| The simulator's waits | They end with the first proof | `Journey::final_ms` | The checker's 60 s still go by the ruling |
