# Bug 74: A gateway's final tip could go back after a restart

**Fixed.**

**How it showed.** A tester suspected it by reading, and the test confirmed it. It takes a restart, and a third and one who lie or are a few seconds behind.

**The cause.** Only the tips of blocks that the gateway delivered itself are on its disk. Others were kept from going back by memory alone.

**The fix.** The first time in each run that a gateway gives a chain's tips, it asks with `current=true`. An honest validator then consults a quorum first ([bug 62](bug-62-stale-no.md)),
so the tip is at least any that was given before. Writing tips down would not have helped on an old or empty disk.

**The test.** `the_final_tip_after_a_start_is_not_that_of_validators_who_lag` in `gateway/tests/gateway/answers.rs`, with stand-ins. `sim/tests/denials.rs` has the validator's side.

**The cost.** That first read is slower by a round trip among validators, and is 503 while no quorum answers.

**Since then** every read of a chain asks in that way, and the memory of tips is gone ([bug 94](bug-94-new-tips-old-rules.md)).
