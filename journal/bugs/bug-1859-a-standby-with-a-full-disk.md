# Bug 1859: A standby with a full disk called a stored block untaken

**Fixed.** The test of the gateway's fixes at 620eebe3 found it. Its repeat got 503, and it became final.

**The cause.** Only refusals by the rules looked for a stored block.

**The fix.** A post that the gateway fails to run or write looks too, which costs a round trip. If too few lists come, the answer is 500.

**The test** is `a_standby_that_cannot_write_does_not_call_a_stored_block_untaken`.
