# Bug 1362: A busy partner kept `receive` from taking the payments of others

**Fixed.** It was suspected by reading, after the fix of bug 1026.

**How it showed.** With 1,000 payments from `east` and 3 from `north` waiting, a block with little fuel took none from `north`.

**The cause.** `receive` kept the first half of a list that is sorted by sender.

**The fix.** The senders take turns for the half that stays. Their order is drawn anew, so a block with room for one message favours no name. Nothing else was tried.

**The test** is the case `busy_partner`, which fails without the fix.

**What it cost.** A block carries more senders' proofs, so it may take fewer payments.
