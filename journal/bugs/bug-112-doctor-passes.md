# Bug 112: `lattice doctor` passed a validator that saved nothing, or did not run

**Fixed.**

**How it showed.** A tester of the operator's tools found both on real processes. With 1.3 GB free a validator refused every chunk, and the doctor said "ok". And a validator that could not start, because another had its `api` port, was said to be voting.

**The causes.** The doctor had a limit of its own, 1 GiB, where the validator keeps up to 2 GiB free. And it compared only the genesis of whoever answered.

**The fix.** It goes by the store's reserve, which no longer counts as room. It also compares the validator's index, if it can open the keys.

**The tests.** `a_disk_that_refuses_chunks_fails_and_the_reserve_is_no_room` in `node/src/doctor/disk.rs`, and `the_doctor_does_not_take_another_validator_on_its_port_for_its_own` in `cli/tests/watching.rs`.

**What it cost.** Nothing.
