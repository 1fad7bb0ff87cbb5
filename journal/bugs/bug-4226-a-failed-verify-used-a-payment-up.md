# Bug 4226: a failed `verify` used a payment up

**Fixed.** An outside tester of the clients found it. `lattice-payments verify` failed at the sync of its folder, or at its output. Every later try said "accepted before".

**The cause.** The record got its name before either step, and nothing took it back.

**The fix.** `Payment::accept` prints the payment itself, and removes the record if anything fails. The record holds a random mark, so that a process whose write has failed never removes another's. Empty records count as before. No command panics at a failed output any more.

**After a kill** between the record and the output, later tries also said "accepted before". Two files cannot be written at once, and the other order would pass a payment twice. But the answer can be true: the record is emptied after the output, and one that still has its mark gives "may not have printed it", with the file to remove. Commands take turns by a lock on the folder, so none judges a record whose fate is open.

The tests are `a_payment_that_has_not_passed_is_not_used_up` and `a_payment_is_called_accepted_only_if_it_was_told_of`. The cost is one more sync for each payment, and a command whose output blocks holds up the others in its folder.
