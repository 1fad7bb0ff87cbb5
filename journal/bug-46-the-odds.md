# Bug 46: the odds of the 60 s are too kind

**Fixed in part.** The ceiling's odds are now true at every size. Liars can still put off the growth of a view's deadline, and a founder can choose the first leaders.

**How it showed.** The review found it. By the exact binomial, the ceiling at 20 s failed a bare quorum once in 10⁵ among 13 validators, where the protocol said once in 10⁹.

**The cause** was the normal approximation in `policy/src/assignment.rs`, which is poor near the last level.

**The fix.** The approximation now only says where to begin, and the level rises until the exact tail is small enough.
`after_20_s_the_ceiling_fails_a_bare_quorum_once_in_a_thousand_million` failed before.

**The cost.** In a small network the ceiling of a block that is over 2 s old rises sooner, so a few more validators may be called to check it.

**What is left.** Each has a test that is expected to fail, and no fix was built for either.

- If honest blocks just miss the deadline, a third of quick liars cancels the count of time-outs: `quick_liars_do_not_put_off_its_growth` in `policy/src/deadline.rs`.
  Forgiving one time-out for a success, in place of two, would make it grow after about 40 views. But liars who let their own views fail could then lengthen it once in 4,000 tries, and not once in 170,000.
- Until the first beacon the order of leaders follows from the genesis, so whoever has the last word on that can try many: `a_founder_cannot_choose_the_first_leaders` in `consensus/src/rotation.rs`.
  The cure is a beacon that the ceremony makes after the genesis is fixed.

A disputed block may still exceed the 60 s once in 240 times, if an attack wastes every allowance. That has not been measured by simulation.

**Who found it.** The review of commit 5a09828.
