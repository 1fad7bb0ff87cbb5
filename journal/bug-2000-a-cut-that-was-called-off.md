# Bug 2000: A distant cut that was called off left its mean bundle

**Fixed.** The test of the core at a33eabe7 found it. After a distant cut from 20,000 bytes, an order back to 20,000 and a raise to 5 MB, the second block of 4 MB got 429 for over 90 s.

**The cause.** The fix of [bug 1890](bug-1890-a-kept-mean.md) lets a kept mean go once a raise passes it. Calling the cut off only reaches it, and from then on it looked like somebody's choice.

**The fix.** A raise that reaches the kept mean lets it go too. This costs nothing.

**The test** is `a_distant_cut_that_is_called_off_leaves_no_mean`.
