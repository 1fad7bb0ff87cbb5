# Bug 4443: an estimate that names only a small tip is refused

**Fixed.** A tester of the fix for [bug 4072](bug-4072-calls-differ-from-the-chain.md) found it with ethers, before any release had that. The tip was taken for the whole fee, which was then below the base fee. Now it comes on top of that.

**The test** is `calls::a_tip_alone_comes_on_top_of_the_base_fee`.
