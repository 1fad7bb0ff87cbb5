# Bug 1018: The inbox and `receive` said that no message waits while payments did

**Fixed.** The test of messages and payments at 17f47d9e found it, on real processes.

**How it showed.** A receiver's gateway was down for a day in which it was paid. Its inbox said `waiting: 0`, and `receive` exited with 0 even when that had become 2.

**The cause.** An expired tip was taken for one that had sent nothing. `receive` never read the inbox's peers.

**The fix.** The gateway counts each sender's messages up to a block. After a long pause it takes the count from the sender's tip, and calls the peer `uncertain` if that has expired. An import or a later block ends the doubt. The counts are in `mail/tallies`, or each restart would doubt every idle sender. `receive` names the import, and fails if it takes nothing.

**The cost.** One request after each long pause of a sender, and a small write every five seconds while senders move.

**The test.** The case `unread_mail`, which fails on 17f47d9e.
