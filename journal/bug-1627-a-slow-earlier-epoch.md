# Bug 1627: A new disk gave up an earlier epoch's blocks after 15 s

**Fixed in part.** A review of the gateway's fixes found it by reading. The limit of [bug 1223](bug-1223-stored-in-an-earlier-epoch.md) was for all blocks together, and one failed request gave a block up too. The next post took its place.

**The fix.** A listed block holds its place like one of the present epoch: until it is rebuilt, denied, posted again or forced. It no longer needs its parent to be here at the start.

**What is left.** An epoch that is silent looks like one that is switched off, for which a gateway must not wait two days. Its lists get 10 s, where they had 3.

**The test** is the case `slow_earlier_epoch`, which failed before.

**The cost.** While an earlier epoch is silent, a start takes 7 s longer.
