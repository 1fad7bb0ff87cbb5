# Bug 210: a late sibling of an old final block gets 410 as soon as it is saved

**Fixed.**

**How it showed.** A tester found it by reading, and a test in the simulator confirmed it. A chain has been idle for two days, so its proofs have had their life. Its producer signs a sibling of one of its last 16 final blocks, other than the tip.
Honest backers refuse that, but a lying one spreads it, and the holders sign for it. So it is saved, and yet its bundle gets 410 `expired`, against promises P2 and P37. The chunks are kept, and such a block can never become final.

**The cause.** Holders take a block up to 16 numbers below their final tip, since the backer's state may be behind theirs. And since [bug 86](bug-86-chunk-outlives-proof.md), a bundle without a ruling has expired once the proof of its number has.
Without that proof, a validator cannot tell the sibling from the old final block.

**The fix,** in `availability/holding.rs`. A holder takes a block at a final number only if it has itself seen that number open, less than three quarters of a retention time ago. So the block's day ends before the proof's two.
It notes each chain's final number as chunks come, and only while it is synced, since old blocks seem new to one that is catching up.

**Not chosen.** Rebuilding such a bundle in any case brings bug 86 back. Refusing only once the proof is over would cost a sibling its day that is saved a minute before. The proof's age on the holder's disk is no use on a new disk.

**What failed on the way.** The first try went by the event loop's timers, which leave out a pause, and the test still failed.

**The test.** `a_sibling_of_an_old_final_block_is_saved_only_if_it_can_last_a_day`, in `sim/retention`. Its first form showed the 410. It has not been played on real processes.

**What it cost.** After a start, or after half a retention time without a block of that chain, a holder refuses a chunk that comes when its block is final already. Repair then restores it.

**Its limit.** A liar can ask holders to sign again for a sibling that they still have. That gives it no new day beyond the proof of its number, just as it gives a final block none.

**Who found it.** A tester of the core, by reading.
