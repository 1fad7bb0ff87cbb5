# Bug 92: while a holder caught up, its peers called an invalid block "received"

**Fixed.** The first fix of [bug 53](bug-53-skipped-ruling.md#a-tester-broke-the-fix-the-ruling-has-had-its-life) had left it.

**How it showed.** A holder of an invalid block's chunk was off for two retention times. Its peers said `no-record`, then `received` from its start until it had caught up, and then `no-record` again.
That took 0.4 s, or as long as the holder reached only one peer. Nobody lied. That broke P8 and P17.

**Who found it.** A tester, on real processes.

**The cause.** The peers relied on the holder to mark its header as stale. It answered lookups before it had learned what it had skipped.

**The fix.** Nobody marks headers any more. The validator that a client asks [decides by its own archive and state](bug-53-skipped-ruling.md#the-second-fix) whether the block may have had a forgotten ruling.

**The test.** `a_holder_that_has_yet_to_learn_what_it_skipped_misleads_no_peer`, in `sim/durability`, fails without the fix.

**The cost.** That of bug 53.

**What failed on the way.** The denials for `no-record` were first gathered by a rebuild. It succeeded from chunks that the peers had pruned and still had in their caches, so the answer stayed "try again".
A lookup that ignores bare headers does not depend on those, and moves no chunks.
