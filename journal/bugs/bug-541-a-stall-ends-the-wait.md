# Bug 541: A stall ended the wait of an order

**Fixed.** An order that would displace the rules of queued blocks [waits until the chain has been quiet for a minute](bug-303-a-fifth-upgrade.md). That went by relay time, which leaps after a stall.
So the order passed in the first relay block after any stall of that length, and the blocks that had queued up meanwhile were dropped for their rules.

It now goes by steady time, which leaves stalls out. That begins anew in each epoch, so a chain's wait does too when it arrives.

A trial or a suspension still counts as quiet. Both can be long, and an upgrade may be just what the owner needs to end the trouble.

**The test.** `a_stall_does_not_end_an_orders_wait` failed before the fix.
