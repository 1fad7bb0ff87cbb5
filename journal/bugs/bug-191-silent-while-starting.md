# Bug 191: `/healthz` gave no answer while a start waited for its disk

**Fixed.** It was found by a tester, by reading.

**How it showed.** `operating.md` says that `/healthz` answers while the process lives. But a start [waits for a disk that cannot be read](bug-143-unreadable-record.md), for any time, and meanwhile its port took connections and answered none.
The unit in `deploy/` probes nothing, so it never killed such a validator. A supervisor that does probe would have, again and again, and also one whose start was only slow.

**The cause.** The server began only when the validator had started.

**The fix,** in `node/src/api/mod.rs`. The server begins when the port opens, and answers `/healthz`. Every other request waits for the start, as it did, so the alert `LatticeDown` still fires.

**The test.** `a_validator_whose_start_is_held_up_says_that_it_lives` in `cli/tests/validator.rs` holds a start up with a pipe, and fails without the fix.

**What it cost.** Each request passes one more router, which was not measured. The port is still closed while a start locks and syncs the directory, so a probe must allow for that.
