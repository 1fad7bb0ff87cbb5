# Bug 2043: Just after a start, the outbox called messages lost that were in its own queue

**Fixed.** The test of the operator's tools at a33eabe7 found it. A gateway came back when its queued blocks were final and their proofs gone. For 0.3 s its outbox passed over their messages, which a receiver may then skip.

**The cause.** [The outbox's search](bug-1864-lost-before-it-looked.md) covered the validators and the archive. A queued block gives up its messages only when its delivery ends.

**The fix.** It also waits until each queued block up to the tip has ended, and its letters are written. After 5 s the answer is 503, which is the cost.

**The test** is the case `outbox_before_the_queue`, which failed before.
