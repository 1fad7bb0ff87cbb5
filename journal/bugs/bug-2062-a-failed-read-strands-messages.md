# Bug 2062: One failed read made the outbox pass over sound messages

**Fixed.** The test of the fixes at 231d2201 found it, in 30 of 1,962 answers while a later file failed now and then.

**The cause.** The renewal of a letter took a file that could not be read for one that was not there. That gave a wrong 410, which [the fix of 2100](bug-2100-the-outbox-and-stranded-messages.md) turned into a letter that began later.

**The fix.** Unless validators have that letter, the read's error is the answer, so the cost is a 503.

**The test** is the case `unread_proof_of_a_letter`, which failed before.
