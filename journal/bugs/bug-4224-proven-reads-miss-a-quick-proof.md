# Bug 4224: the reads that prove themselves current missed a quick proof

**Fixed.** A tester of the clients found it. It is what [the fix of 4022](bug-4022-an-older-tip.md) left out.

**How it showed.** With a block's quick proof in hand, `/stage` proved it pending in 180 of 180 reads. A quorum's vouchers missed it too. So did `/proof?nonce=` and `/stage?nonce=`, if the validators were restarted just after the proof.

**The cause.** The library asks for locks by itself after these routes, so they never did. Another client that followed the documents did not know of that step.

**The fix.** These routes now wait as the others do, unless they get `hint=true`, which the library gives. A voucher still asks no other validator: it waits for the rulings on its own locks, and any quorum has an honest member with each such lock.

**The cost.** Gateways and commands pay nothing. For other clients, `/stage` on a pending block takes a relay block more. A read with a nonce takes a second one if a ruling came in between.

**The test** is the case `proven_reads_miss_no_quick_proof`, which failed by all four routes.
