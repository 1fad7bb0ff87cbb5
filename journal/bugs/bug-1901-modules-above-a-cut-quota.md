# Bug 1901: `join` endorsed a plan whose room for modules was too small

**Fixed.** A review of the operator's tools found it by reading. It was not shown on real processes.

Before it endorses, `change join` checks that the chains fit the plan. It added up their quotas, but a chain whose quota was cut still holds its modules. So a plan with less room for modules could be adopted, and hold up orders until it lapsed.

**The fix** counts those modules. Ones that only a queue still needs are not in the terms, so only the check of the adopted genesis sees them.

**The test** is `modules_above_a_cut_quota_must_fit_too`. It costs nothing.
