# Bug 1576: an urgent upgrade to a large module was rejected

**Fixed.** The test of the rules of version 3 found it in the fix of bug 303. The command's own order before the upload brought a waiting cut forward, and so needed a third place among the waiting upgrades.

That order went with [bug 1570](bug-1570-a-rejected-upgrade-dropped-a-queue.md), whose test shows that none is given.
