# Bug 4423: a stored block of a suspended chain says that it waits for the rate

**Fixed.** A tester of the gateway's queue found it.

**The cause.** A gateway named a suspension only through a backer's refusal, and hands a stored block to no backer.

**The fix.** It reads the suspension from the chain's terms, at no cost.

**The test** is `a_stored_block_says_that_its_chain_is_suspended`.
