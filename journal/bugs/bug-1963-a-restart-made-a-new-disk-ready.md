# Bug 1963: A restart made a new disk ready without its mailboxes

**Fixed.** A reader of the fix of bug 1590 suspected it.

**How it showed.** A new disk had its chunks back, but could not reach its peers' APIs. After a restart it passed `/readyz` within 45 s, without an idle chain's mailbox.

**The cause.** Only the store of chunks remembered a loss, and a disk that seems whole waits for 30 s at most.

**The fix.** The empty file `restoring` stays from when a loss is known until all is back.

**The test** is the case `restarted_new_disk`, which failed before. **The cost** is that no restart cuts that wait short.
