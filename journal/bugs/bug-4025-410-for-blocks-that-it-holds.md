# Bug 4025: an archive gave 410 for blocks that it held

**Fixed.** An outside tester who checked recorded runs, and one of the operator's tools, found it in version 4. It took no fault, only a reader who had fetched the block's proof two days before.

It is [bug 2870](bug-2870-a-whole-archive-gave-410.md): a remembered proof made the gateway skip its archive. Both testers' scripts hold with that fix, which confirms the cause that was then only inferred.

**The test** is `a_remembered_proof_does_not_hide_a_block_that_has_expired_since`.
