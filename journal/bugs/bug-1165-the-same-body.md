# Bug 1165: a repeat with another envelope was called expired

**Fixed.** The test of the clients at d3265877 found it.

**How it showed.** A post was prepared and repeated at a standby, while the first gateway's block was stored. That one became final, and the repeat got 410.

**The cause.** A delivery knew that the same body was final, and `is_twin` did not.

**The fix.** `is_twin` knows it too. If the post names a head and the twin has another, it gets 409, as it would have a moment later.

**The test.** `the_same_body_in_another_envelope_is_a_twin`, which was written after the fix.

**The cost.** None.
