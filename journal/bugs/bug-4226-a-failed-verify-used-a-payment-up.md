# Bug 4226: a failed `verify` used a payment up

**Fixed.** An outside tester of the clients found it. `lattice-payments verify` failed at the sync of its folder, or at its output. Every later try said "accepted before".

**The cause.** The record got its name before either step, and nothing took it back.

**The fix.** `Payment::accept` prints the payment itself, and removes the record if anything fails. The record holds a random mark, so that a process whose write has failed never removes another's. Empty records count as before. No command panics at a failed output any more.

**What remains.** A kill between the record and the output still leaves the record, and a second `verify` at the very time of a failing one can hear "accepted before". Two files cannot be written at once, and the other order would pass a payment twice.

The test is `a_payment_that_has_not_passed_is_not_used_up`. The cost is 32 bytes a record.
