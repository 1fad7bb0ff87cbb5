# Bug 4230: the same body, parent, `take` and `time_ms` get `wrong-mail`

**Fixed.** An outside tester of the clients prepared a body twice with all of those stated, while a receiver took more of its chain's messages. The first became final, and the second got 409 in place of that block.

**The cause.** The gateway compared the roots of the two mailboxes to tell whether they took the same messages. A root also covers the ledger, which depends on the receipts that a gateway happens to find.

**The fix.** If the roots differ, it compares the rows.

**It costs** such a repeat a read of that block's mailbox. If nobody gives it, the answer is still `wrong-mail`, whose advice is right.

**The test** is `a_stated_take_is_met_whatever_receipts_the_block_has_shown`.
