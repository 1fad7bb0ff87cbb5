# Changed tests: signed refusals and the quick proof

| test | why | what replaces it | why that is as strict |
|---|---|---|---|
| `proxies_end_a_delivery_only_if_…` | An unsigned refusal ends no delivery now | `proxies_end_no_delivery_and_are_blamed_if_…` | The same five networks must report the wall exactly where they ended before, and none may end |
| The stand-ins of the client's and the gateway's tests | Their `too-slow` would count as silence | They sign it | The tests are unchanged, but that `a_block_that_is_too_slow_for_every_backer_ends` now demands the ending `TooSlow` |
