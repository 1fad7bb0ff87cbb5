# Bug 4072: calls and estimates differ from the Ethereum chain

**Fixed.** Two testers found these. A call from a contract's address was refused. `block.gaslimit` was 2⁶³ − 1, and a call's gas was cut to 16.8 million. An estimate lacked the parent's hash in EIP-2935's contract. And a sender without money got an error that clients do not know.

**The cause.** Calls ran in ethrex's own simulation, with its choices and its words.

**The fix.** They run on [the rules' EVM](../decisions/rules/one-evm-runs-blocks.md), with the block's own header. One for the next block has that block's system calls. Only the checks of the nonce, the sender's code and the caps on gas are off, and a call may have 50 million.
Errors have geth's words. An access list now also has the accounts whose storage is not read. The second meter of slow work went with ethrex's simulation.

**The cost** of a call was not timed. An estimate now reads the state once for all its runs.

**The tests** are in `calls`, and geth's recorded calls still pass.
