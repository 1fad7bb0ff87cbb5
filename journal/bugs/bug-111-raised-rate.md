# Bug 111: Raising a chain's rate stopped the chain

**Fixed.**

**How it showed.** A tester of the operator's tools found it on real processes, in plain use. A chain with an interval of 20 s used its burst, and the registrar set 200 ms. The next block was final after 155 s. Without the order it took 7 s.

**The cause.** A token bucket keeps its debt as a time. The debt was run up at the old price, and was then many times what the new bucket holds. A smaller burst did the same. Backers and holders keep such buckets too.

**The fix.** A change of the allowance cuts the debt to an empty bucket under the new terms. Backers and holders do so only if the bucket has become shallower, so an owner gains nothing by slowing its chain in small steps.

**The tests.** `a_higher_rate_or_a_smaller_burst_does_not_stop_a_chain_that_has_used_its_burst` in `relay/tests/machine/tenants.rs` fails without the fix. `a_higher_rate_leaves_no_debt_from_the_lower_one` in `validator/src/bucket.rs` covers the validators' buckets.

**What it cost.** Nothing.
