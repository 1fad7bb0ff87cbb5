# Bug 2091: After two cuts, a kept mean held back a raise again

**Fixed.** The test of the last fixes found it, and the try at [bug 2001](bug-2001-a-raise-forgot-a-chosen-mean.md) caused it. The second block of 4 MB got 429.
The schedule still had the limit from before both cuts, so the kept mean passed for a chosen one. That try is undone, at the cost that 2001 stays open.

**The test** is `a_raise_past_a_kept_mean_ends_it_and_one_up_to_a_chosen_mean_does_not`. Only the finder's script was seen to fail.
