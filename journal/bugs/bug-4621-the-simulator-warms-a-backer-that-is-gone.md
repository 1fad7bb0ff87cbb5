# Bug 4621: the simulator sends to a backer that the new epoch lacks

**Fixed.** It was in the simulator's edge, and could fail a landing check, which draws three new seeds. Seed 940000000171 showed it, among some hundreds of new ones, and does so on 38ec8e39 too.

**How it showed.** Eleven validators became four, and the simulated links panicked on a message to a machine that they did not have.

**The cause.** The simulated edge had reached the new epoch, and its core had not yet. The edge warmed connections to the core's backers, by their numbers in the old epoch. The real gateway does not ask the core for those.

**The fix.** The edge takes the core's backers only while both are in the same epoch.

**The test** is `no_backer_of_an_earlier_epoch_is_kept_warm`, which plays that seed.
