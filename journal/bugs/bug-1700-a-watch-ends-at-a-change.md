# Bug 1700: `lattice watch` exited with 1 when the validators changed

**Fixed.** The second test of the operator's tools saw it. The command ran like an order, which must end with its epoch.

**The fix.** It goes on in each epoch at which its chain arrives. **The test** is `a_watch_goes_on_when_the_validators_change`. It cost nothing.
