# Bug 2044: A restore left out the newer mailbox of version 2

**Fixed.** The test of the operator's tools at a33eabe7 found it. The log said that the backup may be removed, although it had the chain's only present mailbox.

**The cause.** An import keeps every sound file of the same name, and version 2 has one name for all mailboxes. Those in `offered` could collide too.

**The fix.** If its name is taken, a backup's mailbox is written under its number and root.

**The test** is the case `mailboxes_of_one_name`, which failed before. **The cost** is a second copy if the two are alike.
