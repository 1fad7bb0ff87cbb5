# Bug 1943: A damaged owner or genesis in a backup blocked the whole import

**Fixed.** The test of the operator's fixes at 2f5c0929 suspected it.

Only the `owner` in the backup's root told whose it was. A damaged one in an epoch's folder was copied, and then stopped the start.

**The fix.** Any of its folders may tell, by its `owner` or by the copy in `final`. If none does, a signed block in a queue may. Neither an owner nor a genesis is copied unless it is sound.
The blocks of a folder without a genesis go into the gateway's own queue, which takes up any epoch's.

A file of the backup that gives EIO is left out, and the backup then stays for the next start. A queued block that the gateway lacks still stops the start, since another could take its place meanwhile.

**The test** is the case `damaged_backup`. All five of its trials failed before. **The cost** is that an import verifies each genesis a few times.
