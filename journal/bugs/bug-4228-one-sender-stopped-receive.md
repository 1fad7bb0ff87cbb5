# Bug 4228: one sender stopped `receive` for good

**Fixed.** An outside tester of the clients found it. A chain sent 180,000 payments that had to go back, and took no refund. Every `receive` then got 429, and a partner's payment never arrived.

**The cause.** `receive` names what it takes, so the gateway set nobody aside. And it repeated the same block after each 429.

**The fix.** If a block has refunds, `Inbox::fit` first has the gateway prepare it. After a 429 it tries the refunded senders one by one, partners first. One that has no room is taken only up to its first payment that must go back.

**The cost.** One more `/prepare` for a block with refunds, and up to 32 more while a room is full.

The test is `a_sender_whose_refunds_have_no_room_holds_up_nobody_else`.
