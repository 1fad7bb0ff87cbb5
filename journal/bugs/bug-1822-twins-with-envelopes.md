# Bug 1822: After the upgrade that turns messages on, final bodies were called refused

**Fixed.** The test of the clients at 57e10ceb found it. A standby made a dead gateway's bodies final in envelopes. Their old ids were then `refused` and `orphaned`, and their repeats got 409.

**The cause.** Bodies were compared only if both blocks had mail.

**The fix** is [that of 1821](bug-1821-twins-with-other-heads.md). The post of a bare body is answered with the child that has it in an envelope.

**The test** is the case `twins_with_envelopes`, which failed before.

**The cost.** If only one of two siblings has mail, the winner's bundle is fetched.
