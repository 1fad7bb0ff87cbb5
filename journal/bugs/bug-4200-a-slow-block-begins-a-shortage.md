# Bug 4200: one chain's slow block began a shortage, and took all its room

**Fixed.** A tester of the core found it. Version 4 has no shortage rule, and so did not have it.

**How it showed.** Two liars among seven backed a valid block of 5 MB that overruns its time. Four seconds later the relay chain declared a shortage on idle machines, and an honest chain got no grant until that block had lapsed. Four such chains in turn held an honest block for 67 s.

**The causes.**

1. A check that had overrun counted as being behind, so every validator said that it was busy. Its excuse was its chain's delay of over a second, which one block of a fast chain does not earn.
2. Grants go out only while all pending blocks weigh less than what has lately become final. One block can weigh more, and then nothing becomes final.

**The fix,** of the first: a check in overtime or on trial is no sign of overload. It gets only idle workers, so its age says nothing about them. On machines that are really short, the checks that are on time fall behind as before. The test is `a_check_in_overtime_is_no_sign_of_overload`.

**The fix of the second.** A chain with nothing under way, which has had less than some chain with a backlog, gets its turn if there is room when no chain counts for more than one turn. The test is `one_chains_stuck_blocks_leave_the_others_a_turn`.
Counting every chain so for all grants was weighed: backlogs would then grow without a bound.

We first meant to leave that open. But version 5's genesis has other draws, and with them the strategy `unmeasured-chain` failed the landing check: an honest block waited 45.5 s, nearly all of it for a grant behind forty hostile chains' credits. The earlier code gave 48.6 s on the next seed, so it had passed by luck. That run now gives 2.3 s.

**The cost.** While backlogs last, up to twice the room is pending, and a block that has passed them may wait behind them once it is accepted.
