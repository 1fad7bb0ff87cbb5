# Bug 1866: A standby's outbox missed the messages of blocks below the tip

**Fixed.** The test of the fixes for moves and restores at ec8f8d49 found it.

The fix of bug 1823 filed only the tip. The outbox now [waits for the others](bug-1864-lost-before-it-looked.md) for up to 5 s. After that the letter is shorter, and the next request goes on from its end.

A first version did not wait if the next message was filed. But the search files the newest first, and runs beside the read, so the case then failed now and then.

**The test** is the case `mail_below_the_tip`, which failed before.
