# Bug 46: the odds of the 60 s are too kind

**Open.** No fix has been tried.

**How it shows.** By the exact binomial, the ceiling at 20 s fails a bare quorum once in 10⁵ among 13 validators, where the protocol said once in 10⁹. The figure holds at 600.
By reading, liars can also put off the growth of a view's deadline, and a founder can grind the order of the first leaders.

**The cause** of the first is the normal approximation in `policy/src/assignment.rs`, which is poor near the last level.

**The test.** `after_20_s_the_ceiling_fails_a_bare_quorum_once_in_a_thousand_million`, in that file, is expected to fail. The other two have no test yet.
