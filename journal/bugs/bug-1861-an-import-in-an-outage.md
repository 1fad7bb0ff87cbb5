# Bug 1861: A true backup of `mail` was left out if the start met an outage

**Fixed.** The test of the fixes for moves and restores at ec8f8d49 found it. The second fix of bug 1582 had brought it.

The gateway looked for the newest epoch for only a second. It then left that epoch's letters out, and its outbox called them lost.

**The fix.** If a backup has letters of an unknown epoch, the start waits until a third and one of some epoch say that it has not closed, and imports again.

**The test** is the case `backups_of_a_later_epoch`, which failed before. **The cost** is that such a start does not listen during the outage.
