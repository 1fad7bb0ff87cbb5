# Bug 1570: a rejected `chain upgrade --from` dropped queued blocks

**Fixed.** The test of the rules of version 3 found it in the fix of bug 303. A module over the quota was rejected, and nine of ten queued blocks were dropped.

**The cause.** To make room for an upload, the command first ended the outgoing rules by an order of its own, before anything had checked the module.

**The fix.** That order is gone. Checking first would still have dropped them if the upload was cut short. An upload without room waits, and says how its owner can make some.

**The test** is the case `spared_queue`. **The cost** is one more command, for a large module on an idle chain with a full quota. The chain pays for that order too, which made the case's first form, with three uploads in seconds, wait for its debt.
