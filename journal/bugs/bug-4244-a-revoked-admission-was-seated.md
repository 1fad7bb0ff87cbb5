# Bug 4244: an admission that was taken back during a hold got its seat

**Fixed.** An outside tester of the operator's tools found it. A turn for a newcomer was held up, and the registrar took the admission back. When the hold ended, the key was seated.

**The cause.** A hold only hid the attempt, which had the old roll.

**The fix.** The request that makes over a third hold ends the attempt. The next one follows from the roll as it is then. Also, `admit --undo` fails if a turn with that key has begun, where it said "is not admitted".

**The cost.** The dealings are made again after a hold. It is a rule of version 5, and version 4 has no turns.

The test is `a_hold_ends_the_attempt_so_that_a_revoked_admission_never_counts`. The refusal of `admit --undo` has none.
