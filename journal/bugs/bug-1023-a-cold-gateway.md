# Bug 1023: A gateway without compiled rules signed a block that was too slow

**Fixed.** The test of verdicts and capacity at 17f47d9e found it. A chain with 100 ms a block posted one of 400 ms of hashing, got 200, and never moved again.

**The cause.** An interpreted run counts a sixteenth, although host functions are as fast as under compiled code. Validators compile ahead and count it all. A gateway of light blocks never compiled.

**The fix.** If an interpreted run exceeds the limit before the discount, the rules are compiled and the block is timed again. `lattice submit` and `/prepare` use the same code, and all now count a run by the backers' `RunTime::counted_ms`.
A post that was timed just before an order is timed again under the new terms. A block that still slips through, as one with `head=` can, [is dropped](bug-1022-a-cut-of-time.md).
Compiling ahead in the gateway would not have been enough, since the first post after a start does not find the code either.

**The test** is the case `cold_gateway`, which failed before.

**The cost.** Such a post waits up to 5 s for the compiler, and then goes by the interpreter's time. No validator waits.
