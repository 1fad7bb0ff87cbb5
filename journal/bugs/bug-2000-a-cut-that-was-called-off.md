# Bug 2000: A distant cut that was called off left its mean bundle

**Fixed.** The test of the core at a33eabe7 found it. After a distant cut from 20,000 bytes, an order back to 20,000 and a raise to 5 MB, the second block of 4 MB got 429 for over 90 s.

**The cause.** The fix of [bug 1890](bug-1890-a-kept-mean.md) lets a kept mean go once a raise passes it. Calling the cut off only reaches it, and from then on it looked like somebody's choice.

**A try that was undone.** A raise that reached the mean let it go too. The finder's script held, but that also lowered a chosen mean ([bug 2092](bug-2092-a-chosen-mean-fell.md)).
[Bug 2001](bug-2001-a-raise-forgot-a-chosen-mean.md) has the same cause, and says what a fix would take.

**The test** is `a_distant_cut_that_is_called_off_holds_back_no_raise`, which is expected to fail.

## In version 4

With [plain terms](../decisions/rules/terms-and-next.md), an order lists only its changes, and the command derives nothing. The test is `no_cut_or_raise_states_a_mean_or_forgets_one`.
