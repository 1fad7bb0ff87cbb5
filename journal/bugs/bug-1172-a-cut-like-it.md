# Bug 1172: `chain limits --from` exited with 0 although its order lost

**Fixed.** The test of the operator's tools at d3265877 found it.

**How it showed.** An owner repeated a cut with `--from`, beside another order. Both exited with 0, and a block over the limit became final.

**The cause.** The command compared only the allowance, which the earlier cut had set. It is the rest of [1015](bug-1015-an-upgrade-like-it.md).

**The fix.** With `--from`, no outgoing rules with higher limits may reach that block.

**The test.** `a_cut_that_lost_its_place_does_not_pass_for_one_like_it`, in `exit_codes_are_true`. It was written after the fix.

**The cost.** None.
