# Bug 2940: A flood of false disputes began a shortage on machines that had room

**Fixed.** It cost only time. With a third attacking among 500 simulated validators, the second and third bursts waited 5 and 8 s for grants.

**The cause.** A validator signed that it was busy if a check was 2 s late, and little had lately become final. Neither says how fast the machines are. Any burst makes checks late, and disputed blocks are not final.

**The fix.** A validator keeps silent if its own checks go as fast as all floors need, and it will soon have done those that it owes. [The decision](../decisions/capacity/shortage.md#a-validator-that-has-room-keeps-silent) has the rule and the runs.

**The tests** are in `approval/pace.rs` and `ticks/tests.rs`. `sim/shortages` has a flood that must begin no shortage, and one that must hide none.
