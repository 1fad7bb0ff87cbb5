# Bug 1024: A chain stayed stopped after its reservation was raised

**Fixed.** The test of verdicts and capacity at 17f47d9e found it. 170 s after the registrar had raised a chain's means, all backers still said that its burst was used up.

**The cause.** The relay chain cuts an old debt at each change of the allowance. Backers and holders did so only for a change of the interval or the burst.

**The fix.** They also cut it when the chain's heaviest block has become lighter, to an empty bucket and one such block. It costs eight bytes for each chain.

**The test** is `a_higher_mean_leaves_no_debt_from_the_lower_one` in `crates/validator/src/bucket.rs`.
