# Bug 1591: refused reads held every connection of their address

**Fixed.** The test of the validators' fixes at 16a10202 found it. The fix of bug 1642 had brought it.

**How it showed.** One address read 2,000 times a second, and like a proxy it opened a connection whenever none was free. At 2,048 its long polls and streams were cut off, and most refusals never arrived.

**The cause.** A refusal waited for its turn, so refusals left more slowly than reads came.

**The fix.** A read is refused at once again. A bound on the line was not built, since any flood would fill it.

**The test** is `a_read_is_refused_without_waiting_in_line`, which failed before. **The cost** is that a flood of reads costs a server its refusals, as in version 2.
