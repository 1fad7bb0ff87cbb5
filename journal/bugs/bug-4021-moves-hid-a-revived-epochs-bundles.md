# Bug 4021: once all validators had moved, bundles from before a revival got 503

**Fixed.** An outside tester of the operator's tools found it.

**How it showed.** After a revival all four validators moved, one by one. New blocks became final, and no old bundle could be had anywhere.

**The cause.** A validator asked its peers for old chunks with a client of its own, at the addresses in the genesis. Only an epoch that followed a change of validators told its clients of moves.

**The fix.** In every epoch one task gives the relay chain's locations to the client with which the API asks its peers, and the estate shares that. So the copying of inherited proofs and the survey of locks follow moves too. The epoch before a revived one is followed as any earlier epoch is.

**The cost.** One look at the locations every two seconds.

**Test.** The case `revived_validators_move`. No test moves the epoch before a revived one.
