# Tests that changed with the fixes of a gateway's recovery

| test | why | what replaces it | why that is as strict |
|---|---|---|---|
| `a_backup_signs_no_sibling_of_a_block_whose_new_signature_liars_have_withheld` (open bug 1400) | Its stand-ins listed a block only under a retired key, and it assumed that the block was stored under the new one. The gateway saw just what it sees in `a_dropped_block_does_not_hold_its_gateway_up`, which demands the opposite. The fix makes that assumption impossible | `a_block_whose_new_signature_liars_have_withheld_is_not_called_stored`, `a_vote_needs_its_producers_signature_on_disk_and_no_other_key_displaces_that`, and a line each in the tests of certificates and of inclusion | Together: stored implies listed under a present key. `a_dropped_block_that_is_held_under_a_producers_key_is_taken_up` is unchanged, and gives the rest |
| Tests that make availability votes or ask for them | A vote names the producer's key | The same, with the key of the block's header | Nothing else changed |
| `a_candidate_that_misses_one_signature_is_refused` | A stranger's header beside the producer's certificate now fails on the certificate first | The stranger's header has a certificate of its own, and must be refused for its key. A certificate for another key has a new line | Each fault is again the only one in its candidate |
