# Bug 2073: A cut that is brought forward during a seal waits again

**Fixed.** The seal is gone. `lattice migrate` gives no order, and so has none to undo.

The test of the fixes at 231d2201 found it. The order was the waiting cut's own, with `--from`.

For memory, [the fix of 2071](bug-2071-an-upgrade-and-an-unseal.md) now sees it. For bundles the seal has made the same change, so the order shows only in the sequence, exactly as a suspension does. The chain then stays suspended, and is named. We know of no fix for that.

**The test** `a_cut_is_brought_forward_during_a_seal` asserts the memory, and is expected to fail on the bundles.
