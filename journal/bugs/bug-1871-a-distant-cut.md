# Bug 1871: a cut of the bundles with a distant `--from` stalled the blocks before it

**Fixed.** The test of the fix of [bug 1630](bug-1630-a-deep-cut.md) found it. After a cut to 1,000 bytes from block 30, block 3 of 4 MB waited over 70 s for the chain's rate.

**The cause.** A mean bundle that is not stated falls with the limit at once. The relay chain discounts only one queue, and not the blocks before a distant start.

**The fix.** With such a cut, `chain limits` states the mean that the chain had, unless it is given another.

**The cost.** That cut frees no capacity until a later order gives `--mean-bundle-bytes`.

**The test** is the case `distant_cut`.
