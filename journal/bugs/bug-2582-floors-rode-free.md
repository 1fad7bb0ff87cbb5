# Bug 2582: loans exceeded the genesis's blocks a second

**Fixed.** It was never released. A second model played it on the state machine: 97 blocks a second where 71 were stated.

**The cause.** A turn overdraws that budget, and blocks within their floors were not counted while it was overdrawn. That was meant to keep an outage's backlog from stopping loans for long.

**The fix.** Every block counts, and the debt has a cap. **The test** is `only_the_blocks_a_second_that_other_floors_leave_are_lent`.
