---
summary: "`lattice doctor` passed a validator for some seconds after `/readyz` had failed."
---

# Bug 202: `lattice doctor` passed a validator that was not ready

**Fixed.** A tester of the operator's tools found it on real processes. It was left over from [bug 160](bug-160-doctor-passes-a-non-voter.md).

**How it showed.** With two of four validators paused and a relay block each second, `/readyz` said 503 from 19 s after the last relay block. Until 28 s the doctor still said "it is voting", and exited with 0.

**The cause.** The doctor had a threshold of its own for a stalled relay chain.

**The fix,** in `node/src/doctor/votes.rs`. It uses the validator's, `Params::stall_ms`.

**The test.** `a_validator_fails_from_the_age_at_which_it_is_not_ready`, in the same file.

**What it cost.** Nothing. At the default pace the doctor fails a stalled validator after 11.8 s, and not 13.6 s.
