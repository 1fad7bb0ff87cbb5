# Bug 4200: one chain's slow block began a shortage, and took all its room

**Fixed in part.** Such a block no longer begins a shortage. In one that slow machines have begun, it still holds the other chains up. A tester of the core found it. Version 4 has no shortage rule, and so did not have it.

**How it showed.** Two liars among seven backed a valid block of 5 MB that overruns its time. Four seconds later the relay chain declared a shortage on idle machines, and an honest chain got no grant until that block had lapsed. Four such chains in turn held an honest block for 67 s.

**The causes.**

1. A check that had overrun counted as being behind, so every validator said that it was busy. Its excuse was its chain's delay of over a second, which one block of a fast chain does not earn.
2. Grants go out only while all pending blocks weigh less than what has lately become final. One block can weigh more, and then nothing becomes final.

**The fix,** of the first: a check in overtime or on trial is no sign of overload. It gets only idle workers, so its age says nothing about them. On machines that are really short, the checks that are on time fall behind as before. The test is `a_check_in_overtime_is_no_sign_of_overload`.

**The second is open,** and `one_chains_stuck_blocks_leave_the_others_a_turn` is expected to fail. The machines then run dry and stop saying that they are busy, so the shortage ends within about 40 s (calculated).
Counting no chain for more than its share of the room was weighed: in a deep shortage every chain's one block is more than that, so all would get grants at once. A block that later ones have overtaken could be left out instead. That was not tried.
