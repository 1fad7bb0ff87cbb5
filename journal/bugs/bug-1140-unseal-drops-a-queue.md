# Bug 1140: `change unseal` drops queued blocks

**Fixed.** The second test of the operator's tools at 17f47d9e found it. `change unseal` applies a scheduled raise of fuel at once, which drops queued blocks.

In two runs of two, 10 or 11 of 12 queued blocks were dropped after a default raise of fuel, `seal` and `unseal`. One `set_fuel` order covers the whole schedule, and `has_rules_of` ignores block numbers.

**The fix.** `unseal` gives one order for each of the scheduled rules, earliest first. That also restores a scheduled cut of memory or bundle size, which the seal brings forward. `has_rules_of` compares by number.

The first release raises every limit that equals the allowance's, so rules that an owner kept below the allowance rose with it. The last order now raises the allowance from block 2⁶⁴ − 1 on.

**The test** is `unsealing_gives_every_block_the_rules_that_it_had`. **The cost** is an order for each scheduled change, and for such an owner an entry in the schedule that no block reaches. Its next upgrade or a carry-over removes that.
