# Bug 1520: A gateway called a block orphaned, and then final

**Fixed.** The test of the clients at a2351c27 found it. Stored blocks were posted again on a new disk, under new rules. By their first ids, the children of the first twin were `orphaned`. If the new rules gave other heads, they stayed `expired`.

**The cause.** Four places each decided whether a block has lost, and each allowed for other twins.

**The fix** is `gateway/src/twins.rs`. One function walks from a block down to the final tip, and one says whether a final block is its twin. Readers, posts and deliveries all ask those.
If the parents' heads differ, it fetches the parent's header. A stored block behind a twin is `dropped`, and a post on it gets 410 if nothing else is under way.

**The test** is the case `twins_by_an_upgrade`, which failed before.

**The cost.** 409 for a parent that has lost now needs the winner's proof, and a delivery takes a current look before it calls a block orphaned.
