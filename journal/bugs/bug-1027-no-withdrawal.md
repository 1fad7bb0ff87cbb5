# Bug 1027: `join` gave up and left its endorsement

**Fixed.** The test of the operator's tools at 17f47d9e found it. After one lapse, each `join` found that the chains no longer fitted and exited, but all four endorsements stood. So the plan was adopted again and again.

`--after-lapse` dropped the endorser, so as not to undo a withdrawal. No other failure withdrew at all.

**The fix.** That option now skips only the endorsing. Any failure after the ports were tried withdraws, unless the validator has endorsed another plan since. A failure before that does not, since another `join` may hold the ports.
It also checks the fit before it endorses, so such a plan is mostly not adopted at all.

**The tests** are `nobody_endorses_a_plan_that_the_chains_do_not_fit`, `join_withdraws_from_a_plan_that_no_longer_fits_after_a_lapse` and `a_join_that_cannot_start_its_validator_leaves_no_endorsement`. **The cost:** a failing `join` waits up to 30 s for the old epoch.
