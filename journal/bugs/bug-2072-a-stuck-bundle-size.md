# Bug 2072: `unseal` left the next blocks cut, which dropped a queued one

**Fixed.** The test of the fixes at 231d2201 found it. It took a waiting cut of the bundles that was called off during the seal.

**The cause.** The seal brings such a cut forward. An order raises only a limit that equals the allowance's, and the allowance was now higher.

**The fix.** `unseal` first lowers the allowance to that size, by an order that touches no block. **The test** is `a_waiting_cut_is_called_off_during_a_seal_only_by_the_registrar`. **The cost** is that order.
