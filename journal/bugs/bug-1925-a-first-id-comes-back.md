# Bug 1925: A block that got its first id back stood for its dropped twin

**Fixed.** A review found it by reading. A block crosses from four validators to five, and is dropped there. After a change back to four it is posted again, and gets its first id.
Reads of that id, and posts on it, were still answered for the dropped twin.

**The cause.** Nothing ended an entry of `twins.json`.

**The fix.** An id that is queued stands for itself, which costs nothing.

**The test** is `a_block_that_gets_its_first_id_back_is_known_by_it`. It was written with the fix.
