# Bug 1864: The outbox called messages lost before it had looked in the archive

**Fixed.** The test of the fixes for moves and restores at ec8f8d49 found it.

A gateway on a new disk answered from what it had filed so far. A receiver that went by that answer would skip the messages for good.

**The fix.** A letter that passes over messages, or ends before the last, waits for the searches to reach the tip. After 5 s the first kind gets 503.
The second is given as it is, so that one unreadable block cannot hold back the messages before it.

**The test** is the case `mail_behind_a_gap`, which failed before. **The cost** is about a second for such a letter just after a block.
