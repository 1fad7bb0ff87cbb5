# Bug 1844: one owner's scheduled cut of memory kept `change seal` from ending

**Fixed.** The test of the operator's tools at 57e10ceb found it. An owner had scheduled a lighter module with less memory. The seal stopped every other chain, and failed on that one.

**The cause.** The order that takes the fuel also brought the allowance's memory forward to the present module, which did not fit it.

**The fix.** That order names the most memory that any scheduled rules have. The noted terms keep the allowance, so `unseal` and the new genesis have the owner's cut again. It costs nothing.

**The test** is `a_cut_of_memory_that_only_a_later_module_fits_outlasts_a_seal`.
