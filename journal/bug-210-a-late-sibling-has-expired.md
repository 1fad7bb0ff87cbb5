# Bug 210: a late sibling of an old final block gets 410 as soon as it is saved

**Open.**

**How it shows.** A tester found it by reading, and a test in the simulator confirmed it. A chain has been idle for two days, so its proofs have had their life. Its producer signs a sibling of one of its last 16 final blocks, other than the tip.
Honest backers refuse that, but a lying one spreads it, and the holders sign for it. So it is saved, and yet its bundle gets 410 `expired`, against promises P2 and P37. The chunks are kept, and such a block can never become final.

**The cause.** Holders take a block up to 16 numbers below their final tip, since the backer's state may be behind theirs. And since [bug 86](bug-86-chunk-outlives-proof.md), a bundle without a ruling has expired once the proof of its number has.
Without that proof, a validator cannot tell the sibling from the old final block.

**Why it is not fixed.** No fix was tried, since neither of these is both small and whole.

- Rebuilding such a bundle in any case brings bug 86 back.
- Holders could refuse a block whose number's proof is over. But a sibling that is saved a minute before that still loses its day, and a holder with a new disk does not know the proof's age.

**Left to try.** Let holders refuse a block whose number has been final for over a retention time, by their own disk or by [their peers' word](bug-85-kept-too-long.md#ages-that-peers-vouch-for). Its day then ends before the proof's life does.

**The test.** `a_late_sibling_of_a_block_whose_proof_is_over_lasts_a_day`, in `sim/retention`, is expected to fail.
