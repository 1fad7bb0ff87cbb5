# Bug 2873: a gateway refused its own folder while a lock was about to end

**Fixed.** A test of the gateway's log failed once with "another gateway is using the data directory", since a neighbouring test was starting a program.
A child has its parent's locks until its own program begins. A gateway starts workers, so a quick restart after a kill could meet the same refusal.

A gateway now waits 2 s for the lock, as a validator already waited 5. **The test** is `a_start_outwaits_a_lock_that_is_about_to_end`.
