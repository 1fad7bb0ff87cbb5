# Bug 4460: a follower that waited for its source denied rules by their hash

**Fixed.** A tester of the archives found it on real processes. While a follower's source was down, `rules?number=1` got 503, but the same read with a hash got a lasting 409. Later both got 200.

**The cause.** Since the fix of bug 4009, a read with a hash no longer looked at the block. Rules that no block of the archive had named yet counted as absent.

**The fix.** Rules wait for the source as a block's id does: they are denied only once every block is here or gone for good. With a number, a follower also looks at what that block names, since after a start no check may have read it yet. A read without a number cannot do that. Between a start and the first check of such a block, it can still get `wrong-rules`, which says only that the chain has no such rules now.

**The cost.** While a source owes any block, a false hash gets 503 after 2 s, and not 409.

**The test** is `a_source_that_goes_down_in_mid_copy_causes_no_denial`.
