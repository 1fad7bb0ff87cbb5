---
summary: "`lattice status`, and a doctor without the passphrase, took another validator's answer for that of a dead one."
---

# Bug 205: The tools took another validator's answer for that of a dead one

**Fixed.** Testers suspected both cases.

**How it showed.** If one validator answered at a dead one's `api`, `lattice status` counted the dead one as synced. `lattice doctor` noticed such a mistake only if it could unlock the key, and otherwise said that the validator was voting.

**The cause.** The status did not look at who had answered, and the doctor knew its validator only by the key.

**The fix.** The status counts a validator as silent if the answer names another index or another genesis.
A doctor without the key passes only a validator whose `belongs-to` mark is in the data directory. Every start leaves that mark.

**The tests.** `the_status_does_not_count_a_validator_at_whose_address_another_answers` and `a_doctor_without_the_passphrase_tells_its_validator_from_another`, in `cli/tests/watching.rs`.

**What it cost.** A doctor that can neither unlock the key nor look into the data directory now fails `votes`.

**Its limits.** A status is not signed, so this finds mistakes, and not lies.

**Who found it.** A tester of the operator's tools gave it as a lead.
