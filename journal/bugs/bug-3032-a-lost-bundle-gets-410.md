# Bug 3032: a bundle that a revival has lost gets 410 within its day

**Fixed.** The act `ethereum` showed it with seed 1, on cba5358c. It takes the loss of over a third of the disks.

Two of four validators lost their disks, and the network was revived with block 50 as the Ethereum chain's tip. The producer's archive had the bundle of block 47, but the follower's gateway never got it from the validators.
Probably only three had stored its chunks, and two of those were wiped. That loss is documented. We could not confirm it, since the act looks only for the other chains' chunks, and deletes the disks at its end.

The follower's gateway logged that the bundle had expired, and answered 410 `no-record`, although the block was final and a few minutes old (P37). Its Ethereum node was wiped later, and then waited at block 47 until the act gave up after two minutes.

**The cause.** Too few chunks were taken for no block, also if its finality proof was a minute old.

**The fix.** If a block from before a revival has a ruling or a chunk, and nothing shows that its day is over, its bundle gets 503. The answer says that too few chunks are left, and that the producer's archive may have it. The time in which the network stood still does not count. A bundle that can be rebuilt is [repaired](bug-4014-nothing-repaired-a-revived-epochs-chunks.md).
A block of which no disk has a ruling or a chunk still gets `no-record`, since nobody can tell its id from any other.

**The cost.** A block that was never stored, and of which somebody has a chunk, gets 503 for a day in place of 410.

**Tests.** `a_bundle_that_cannot_be_rebuilt_is_denied_only_once_its_day_is_over`, and the case `revived_without_proofs_or_chunks`.
