# Bug 55: a chain update was called "rejected", and took effect when a block became final

**Fixed.**

**How it showed.** A tester of the clients found it on real processes. A third upgrade was rejected, since two were waiting. One block became final, a request that had been delayed by 8 s reached its validator, and the rules were scheduled.

**The cause.** [Bug 20](bug-20-rejected-chain-update.md) assumed that a rejection follows from the version of the terms. But final blocks free the places and the quota of old rules, and an orphaning takes the included tip back.

**The fix.** A validator tries the update at each tip at which the chain's schedule of rules changes (`State::blocks_may_lift`). If it fits at any, the answer is `busy`.

**The test.** `an_upgrade_that_waits_for_a_place_is_not_rejected` in `cli/tests/clients/exits.rs` failed before. In the tester's case the command now waits, and says no such thing.

**The cost.** On an idle chain the command waits for two minutes before it gives the reason.

## Another chain's blocks

A second reader suspected this, and two tests showed it. A chain whose allowance was cut keeps its old rules for a while, and they count against the network's room for modules and its checkers.
So a registration or a higher allowance was rejected, and fitted once a block of that other chain was final.

`State::blocks_may_lift` now also moves every other chain on to its last rules, which can only make room. The tests, named `…_is_not_rejected_for_good`, are in `capacity.rs` and `tenants.rs` of `relay/tests/machine`.
The cost is the same wait of two minutes, if that other chain is idle.
