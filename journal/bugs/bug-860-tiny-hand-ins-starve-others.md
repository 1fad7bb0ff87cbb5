# Bug 860: Tiny hand-ins starved every other one

**Fixed.** It was never released.

**How it showed.** `every-owner-attack` failed on four cores. An honest block of under 100 ms got its first slice 8 to 11 s after its backers had taken it. They meanwhile finished dozens of blocks that came later.
`flapping` on four cores, half of what it asks for, left a block of 200 to 400 ms unsaved for 44 s. We did not trace that one.

**The cause.** Neither of the two orders let a hand-in gain by waiting. In the backing third, [bug 620's fix](bug-620-a-tiny-hand-in-waits.md) gave each tiny one a lead of 30 s.
In the rest, all hand-ins count as equally old, so that they gain nothing on included blocks. So the shortest always won, and the others waited until no tiny one was left.

**The fix.** Tiny hand-ins go first in only half of that third. And the hand-ins that go before every included block anyway now go by their age, which takes nothing from those blocks.

| `every-owner-attack` on four cores, one run each | p50 | longest wait, of 10 s allowed |
|---|---|---|
| 754a8bc6, twice | 2.0, 1.3 | **14.7, 11.9** |
| with the first change | 1.7 | **11.0** |
| with both | 2.3 | 7.1 |

**The wrong guess** was that a sixth of the workers would do. On a full machine that is too little for two chains of 100 ms.

**The price.** At a backer whose workers are full, tiny blocks now share the queue with longer ones, beyond their sixth.

**The test** is `an_ordinary_hand_in_ends_although_tiny_ones_never_stop`.
