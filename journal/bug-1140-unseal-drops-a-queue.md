# Bug 1140: `change unseal` drops queued blocks

**Open.** The second test of the operator's tools at 17f47d9e found it. `change unseal` applies a scheduled raise of fuel at once, which drops queued blocks.

In two runs of two, 10 or 11 of 12 queued blocks were dropped after a default raise of fuel, `seal` and `unseal`. One `set_fuel` order covers the whole schedule, and `has_rules_of` ignores block numbers.

No fix has been tried, and no test of CI shows it yet.
