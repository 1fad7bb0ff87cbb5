# Bug 96: new limits were called "rejected", and took effect after one ordinary block

**Fixed.**

**How it showed.** A tester of the clients found it on real processes. A chain's module needed 6 MiB, and a smaller one was scheduled from block 18. `chain limits --memory 1048576` said that the order was rejected.
Block 1 became final, a request that was 8 s late reached its validator, and the limit was lowered. An owner cannot undo that.

**The cause.** New limits begin by default just beyond the window, so the modules that they must fit depend on the final tip. The fix of [bug 55](bug-55-rejected-for-now.md) tried only the cheap checks at later tips, and not that one.

**The fix.** `State::blocks_may_lift` also tries whether the modules fit. They are modules that the chain keeps, so none is prepared again, and it is done only for an update whose signature holds.
Limits reach all rules from their start on, so a later tip can only have fewer modules to fit, and the last start of rules is the best case.

**The test.** `a_limit_that_only_a_later_module_fits_is_not_rejected_for_good` in `relay/tests/machine/tenants.rs` failed before. It also shows that a limit which no module fits is still rejected.

**The cost.** Such a command now waits, for two minutes on an idle chain, and then gives the reason without a promise.
