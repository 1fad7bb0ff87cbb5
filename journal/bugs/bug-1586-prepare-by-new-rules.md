# Bug 1586: A standby's `/prepare` refused a stored body that then became final

**Fixed.** The test of the gateway's fixes at 16a10202 found it. A block was stored, its gateway died, and the rules became stricter. The repeat at a standby got 422.

**The cause.** Only posts looked for a stored block of the outgoing rules ([bug 1622](bug-1622-refused-by-new-rules.md)), and they compared bundles and not bodies.

**The fix.** Both routes look, and compare bodies too. They also look before they say `too-slow`, since the first gateway's machine may be faster. No test shows that part.

**The test** is the case `prepare_by_new_rules`, which failed before.

**The cost.** Such a refusal takes a list from a quorum.
