# Bug 620: On slow machines, a tiny block waited behind costly hand-ins

**Fixed.** It was never released.

**How it showed.** `nor_do_all_of_these_when_liars_back_them_unchecked` passed by luck. Its machines are eight times too slow, and its honest block usually takes 1 s. On seven of twelve seeds one took 5 to 14 s, against a limit of 10.

**The cause.** While checks are overdue, hand-ins share a third of the workers in the order of their arrival. A short one gains four times the difference in their declared times, which was 2.9 s. But each costly one took 5 s there.

**The fix.** In that third, a hand-in whose time is at most 50 ms gains 30 s. It must still be within its chain's reservation. The longest waits of four of those seeds fell from 7.8, 14.2, 8.2 and 6.5 s to 1.2 s at most.

**The wrong guess** was that hostile runs held all the memory. Room for one more short run left them at 7.2, 13.8, 8.2 and 6.1 s.

**The test** is `a_tiny_hand_in_passes_those_that_have_waited_long`.
