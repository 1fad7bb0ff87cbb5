# Bug 2092: Calling off a cut lowered a chosen mean

**Fixed.** The test of the last fixes found it, and the try at [bug 2000](bug-2000-a-cut-that-was-called-off.md) caused it. A fast chain's mean fell from 2,000,000 bytes to its default of 735,835.
A raise that reached a mean took it for one that was kept. That try is undone, at the cost that 2000 stays open.

**The test** is `a_raise_past_a_kept_mean_ends_it_and_one_up_to_a_chosen_mean_does_not`. Only the finder's script was seen to fail.
