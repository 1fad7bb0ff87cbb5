# Bug 89: idle chains could hold a chain below the rate that it was granted

**Fixed.** It cost only time. The fix of [bug 41](bug-41-costly-blocks.md) caused it.

**How it showed.** A tester of that fix found it on real processes, with no fault. With a genesis of 48 checkers at a pace of 1 s, and 35 idle chains, a cheap chain of 1 s finalized one block in 2 s. Its blocks waited 75 s, and more with time.

**The cause.** The registrar had to leave each chain room for one pending block, whatever its interval. That is at most one block in two relay blocks.

**The fix.** `vet_capacity` demands, for every chain, room for the blocks that it makes while one is pending in a healthy network. We count 3 s and three block times for that; the tester saw two block times.
So a short interval is refused in a full network, and so is a later registration that would take a fast chain's room. A new interval holds at once, so it must also fit the chain's old rules while those are in force.

**The tests.** In `relay/capacity`, `a_rate_is_granted_only_with_the_room_that_it_needs` failed before, and passes unchanged. Three more hold the exact limit, the later registration and the old rules.

In the tester's case, with the new default of 157 checkers, the 34th idle chain is refused. Beside the 33 that fit, the chain of 1 s kept its rate for 150 s, and its longest wait was 2.2 s.

One test was changed. `sim/costly_neighbours/costliest` gave its slow chains an interval of 200 ms with room for one block, which is now refused. They get the shortest that is granted, 4.5 s.
Their blocks take over 5 s each, one at a time, so the rate does not hold them back. At most three blocks in a hundred fewer are included, and the longest waits moved by 0.3 s at most.

**The cost.** Parts are equal, so one fast chain with much fuel limits the number of all chains. The default genesis admits 14 beside a chain of 200 ms with the default fuel, and 48 beside one of 1 s. Less fuel lifts that.
A genesis whose own chains lack this room no longer starts.

**What it does not promise.** While liars or overload keep blocks pending for longer, a chain with only this room falls behind until that ends. [The guide](../../docs/founding.md#hardware) has the room for that case, and the default genesis gives it to sixty chains of 6 s.
Demanding it of every grant would refuse all but 14 chains beside one of 1 s. And no chain has more than 16 blocks pending, whatever its interval.
