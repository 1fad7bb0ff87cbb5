# Bug 2002: `join` endorsed a plan that only a waiting cut would have made fit

**Fixed.** The test of the core at a33eabe7 found it. Idle chains' bundles were cut for a thinner link. The plan was adopted and then refused, so all orders waited for 15 minutes.

**The cause.** The check before the endorsement gave each chain its allowance's limits. The adopted genesis is judged by the largest bundle of its scheduled and outgoing rules, which an idle chain keeps.

**The fix** counts that bundle in the first check too. **The test** is the case `cut_to_fit_a_plan`, which failed before. It costs nothing.
