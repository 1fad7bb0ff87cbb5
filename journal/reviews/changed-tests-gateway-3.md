# Tests that changed when reads began to miss no quick proof

## Strict again

| test | now |
|---|---|
| The tutorial, and the archive tests' `pay` | As before the quick proof: they do not wait for the ruling |
| `posts_end_with_a_quick_proof` | The standby must show the block final, and not only included |
| `a_block_that_a_gateway_calls_refused_…` | It waits for the ruling before the freeze, and demands 200 |
| `it_is_not_ready_from_a_failed_write_…` | It plays a full disk too |
| `waits_for` in `gaps.rs` | It demands the id. Only a damaged file that no child names is given by its number, which is all that it tells |
| `a_silent_epoch_is_waited_for_unless_…` | Its last post comes at once. A post now has the lists asked for again |
| `a_chain_of_100_ms_…` | 100 ms from the validators. It may end at the last moment, since [that is the floor](../bugs/bug-1790-posts-behind-a-distant-quorum.md) |
| `a_queue_is_listed_and_shortened` | It also demands that a dropped block which validators lack frees its place for another body. A stored one's cannot be freed, and the manual says so |

`expiry.rs` stays as it is. Its stand-in denies the proof of the final tip, which no validator does. With that proof the descendants are lost, which `lost.rs` demands.

## Changed

| test | why | verdict |
|---|---|---|
| `one_proof_outweighs_a_third_…`, `liars_alone_do_not_hold_a_stage_back_…` | Only one or two honest validators answer. That proves an inclusion, and cannot rule out a quick proof | They ask `by_rulings`, which is the old read. **Milder for the default read,** which now gives 503 there |
| `a_current_stage_takes_one_request_among_600` | The same | It demands that of `by_rulings`, and that four default reads share one round. **Milder for the default read** |
| Stand-ins in `thirds` and the gateway's tests | They lacked `/v1/locks`, and one passed no old ruling on | They answer as validators do. No demand has changed |
