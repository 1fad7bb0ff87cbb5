# Bug 1821: After an upgrade and a change of validators, a final bundle was called orphaned

**Fixed.** The test of the clients at 57e10ceb found it. A standby made a dead gateway's three bundles final, among five validators and under rules that give other heads. The first gateway then called the third `orphaned`.

**The cause.** Four functions each listed ways in which two headers can be one block, and any other pair counted as rivals. Bugs 1012, 1165, 1580, [1822](bug-1822-twins-with-envelopes.md) and [1825](bug-1825-twins-with-other-parts.md) were all missing entries.

**The fix.** One function, `have_one_body`, replaces them, and lists the evidence that the bodies *differ*: their hashes, their sizes, their chunk roots within one epoch, or their results from the same run.
Without that, the final bundle is fetched and compared. If it cannot be had, nothing is claimed. A queued block that has crossed onto a twin with another head is now `dropped`, where it was `refused`.

**The test** is the case `twins_with_other_heads`, which failed before.

**The cost.** After a change of validators, a block that loses to one of its own size costs a fetch of that bundle.
