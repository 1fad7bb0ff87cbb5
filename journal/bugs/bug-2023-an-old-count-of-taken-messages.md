# Bug 2023: After a restart, an earlier parent's inbox counted too few messages

**Fixed.** The check of the clients' record at a33eabe7 found it.

**The cause.** The count of a sender's messages is saved every 5 s. A restart reads on from what the chain has taken, so it never counted those taken since.

**The fix.** The inbox counts at least what the final mailbox has received, which costs nothing.

**The test** is the case `count_after_a_restart`, which failed before.
