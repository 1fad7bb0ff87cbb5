# Bug 2070: A cut of memory that was called off during a seal came back

**Fixed.** The seal is gone. `lattice migrate` gives no order, and so has none to undo.

The test of the fixes at 231d2201 found it.

**The cause.** The seal had already raised those rules, so [the fix of 2045](bug-2045-a-limit-during-a-seal.md) saw no change in them.

**The fix.** Such rules follow a raise of the allowance. **The test** is `a_waiting_cut_is_called_off_during_a_seal_only_by_the_registrar`. **The cost** is that the raise begins where the cut would have, even if it names a later block.

**What is left.** After `unseal`, a raise above the memory from before the cut ends at that memory, since an order raises only rules that equal the allowance. `sign` is right. `a_waiting_cut_becomes_a_raise_during_a_seal` is expected to fail.
