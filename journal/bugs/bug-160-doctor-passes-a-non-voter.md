# Bug 160: `lattice doctor` passed a validator that was fenced or behind

**Fixed.**

**How it showed.** A tester saw a warning, exit code 0 and `"passed": true`. The documents say only that it exits with 1 if a check fails. But the alert for a validator that does not vote sends the operator to the doctor,
which failed one that was `starting` for just that reason. A network that is [fenced for good](bug-36-a-third-fenced.md) passed on every machine.

**The cause.** Those two modes were taken for passing ones, and were looked at before the age of the relay chain.

**The fix.** The check `votes` fails unless the validator votes. The advice is still to wait.

**The test.** `only_a_validator_that_votes_passes` in `node/src/doctor/votes.rs` failed before.

**The cost.** A script that runs the doctor right after a start must first wait for `/readyz`.
