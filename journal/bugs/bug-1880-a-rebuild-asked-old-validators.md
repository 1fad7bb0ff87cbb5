# Bug 1880: A starting gateway asked the old validators about its present blocks

**Fixed.** The test of the gateway's fixes at 9adacbd8 found it. With two of four old validators off, it was not ready after 70 s.

**The cause.** [The fix of 1829](bug-1829-a-lapsed-block-was-rebuilt.md) asked for the status of every held block. Unless its parent is a tip, that takes the earlier epochs.

**The fix.** It asks only about children of the included tip, which costs nothing.

**The test** is the case `lost_line_old_silence`, which fails with the fix taken out.
