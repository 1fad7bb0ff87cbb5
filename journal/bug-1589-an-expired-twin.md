# Bug 1589: Once a proof has expired, a post on the old id of the final tip gets 409

**Open.** The test of the gateway's fixes at 16a10202 found it. `shares_parent` in `gateway/src/twins.rs` takes an expired proof for "no twin", where the answer should be 410. No fix has been tried. Its test is `post_on_an_expired_twin` in `testing/promises/failover_cases.py`, which is expected to fail.
