# Bug 4073: `prestateTracer` is wrong after a block's first transaction

**Fixed.** An outside tester, who tried other projects' bug reports on the Ethereum node, found it. A trace lacked a slot that an earlier transaction had used, and listed all the accounts that those had. So 1,000 transfers gave 32 MB.

**The cause.** ethrex's tracer reads the whole block's cache.

**The fix.** The trace is made from what the rules' EVM reports for that one transaction. An answer of either tracer ends at 25 MB with an error.

**The test** is `calls::a_prestate_has_just_what_its_own_transaction_has_read`.
