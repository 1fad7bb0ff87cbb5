# Bug 1890: A mean bundle that was kept for a cut held back a later raise

**Fixed.** The test of the fix of [bug 1871](bug-1871-a-distant-cut.md) found it, and that fix caused it. After a distant cut from 20,000 bytes and a raise to 5 MB, the second block of 4 MB was not final after 62 s.

**The cause.** The cut states the old mean, and later orders took a stated mean for somebody's choice.

**The fix.** A mean above the chain's largest bundle is no limit that anybody chose. It follows the default again once a raise passes it. This costs nothing.

**The test** is the case `raise_after_a_distant_cut`, which failed before.
