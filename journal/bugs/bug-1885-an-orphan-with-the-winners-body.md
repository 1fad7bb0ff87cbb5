# Bug 1885: An orphan was called expired if the winning line had its body

**Fixed.** The test of the gateway's fixes at 9adacbd8 found it. Of the queued bodies a, b and c, the last two were `expired` once x, b and c were final. It is a race.

**The cause.** The gateway looked at the ancestors of such a block only above the final tip.

**The fix.** It also looks below, which can delay that end by 2 s.

**The test** is `a_losers_children_are_orphans_although_the_winning_line_has_their_bodies`, which fails with the fix taken out.
