# Bug 1802: No mailbox was kept while any chain was away

**Fixed.** The test of the core at 57e10ceb found it.

**How it showed.** The leavers stopped at the closing, so one chain stayed behind. Another made its last block in the new epoch. That bundle expired, and nobody had copied its mailbox.

**The cause.** Copying waited until every chain had arrived, and expiry did not.

**The fix.** It no longer waits. A tip that arrives counts as missing at once, so that the old epoch is not let go before its mailbox is here. It costs nothing.

**The test** is the case `mailbox_while_a_chain_is_away`, which failed before.
