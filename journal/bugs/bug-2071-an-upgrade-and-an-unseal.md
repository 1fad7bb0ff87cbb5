# Bug 2071: `unseal` gave an owner's upgrade more memory than its allowance

**Fixed.** The test of the fixes at 231d2201 found it.

**The cause.** The folder took over new limits only with a new allowance. So `unseal` gave the upgrade the memory of the rules that it had replaced, and the waiting cut had gone with those.

**The fix.** While a chain has no fuel, any order makes the folder look at its rules. **The test** is `a_waiting_cut_is_called_off_during_a_seal_only_by_the_registrar`. It costs nothing.
