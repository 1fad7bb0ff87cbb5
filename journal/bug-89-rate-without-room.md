# Bug 89: idle chains can hold a chain below the rate that it was granted

**Open.** It costs only time. The fix of [bug 41](bug-41-costly-blocks.md) caused it.

**How it shows.** A tester of that fix found it on real processes, with no fault. With the default genesis at a pace of 1 s, and 35 idle chains, a cheap chain of 1 s finalized one block in 2 s. Its blocks waited 75 s, and more with time.

**The cause.** The registrar must leave each chain room for one pending block, whatever its interval. From 25 chains on, a chain with the default fuel has just that, which is at most one block in two relay blocks.

**Why the fix of bug 41 stays.** Before it, any owner with two lying backers could keep blocks and disputes open for minutes. This takes a registrar who grants a short interval in a nearly full network.
The chain's owner can end it by lowering the fuel: with 10⁷ the same blocks took 1.8 s.

**What is left to try.** `vet_capacity` should demand the blocks that each chain's interval needs, and refuse the grant otherwise. That changes the genesis of most simulated networks, so every long test must be run again. It was not tried.

**The test.** `a_rate_is_granted_only_with_the_room_that_it_needs` in `relay/capacity` is expected to fail.
