# Bug 1015: `chain upgrade --from` exited with 0 although its order had lost

**Fixed.** The test of the clients at 17f47d9e found it, by running the command beside `chain producers`.

**The cause.** Once its sequence number was taken, the command looked only at the schedule. An earlier upgrade to the same rules passed for its own, although that spared the old rules for queued blocks, or began far later.

**The fix.** With `--from`, no other rules may be spared from that block on, and if it is final already, its proof must name the new rules. Without it, they must be scheduled for the next block.
The last order's hash in the terms would be simpler, but the state root covers the terms, so that would fork a network whose operators upgrade one by one.

**The test** is `an_upgrade_that_lost_its_place_does_not_pass_for_one_like_it`. It races both forms on a devnet until each has lost once.

**The cost** is one more read, if the first block is final by the time that the order is seen.
