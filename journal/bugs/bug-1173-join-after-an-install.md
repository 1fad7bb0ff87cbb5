# Bug 1173: A `join` whose program was installed anew ended at a lapse

**Fixed.** A test of the operator's tools after 17f47d9e found it. After `install` had replaced `lattice`, all four joins exited at a lapse with "cannot begin anew", and left their endorsements.

`join` starts itself again after a lapse, and asked for its own path only then. Linux had added " (deleted)" to it.

**The fix.** It takes the path at its start, and so goes on with the new program. If that fails, it withdraws.

**The test** is a step of `join_withdraws_from_a_plan_that_no_longer_fits_after_a_lapse`. It costs nothing.
