# Bug 4251: after a turn, a revival and another turn, the first genesis no longer found the network

**Fixed.** Commands failed with "this epoch has closed", and a restored service took no seat, until the first epoch retired.

An outside tester of the operator's tools found it, in every run.

**The cause.** The closed epoch names its successor, which had been revived. A client then asked for that revival, and the validators answered with a later epoch. It searched for any descendant only if the closed epoch itself was silent.

**The fix.** It makes that search here too. Quorums have signed the links, so it is as safe. It costs one more round of requests, and only after the others have failed.

**The test** is the case `first_genesis_after_a_revival`. It waits for a second turn, and so is in the long tier.
