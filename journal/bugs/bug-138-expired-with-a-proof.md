# Bug 138: a gateway called a block "expired" although a proof showed its end

**Fixed.**

**How it showed.** A tester of the clients suspected it by reading, and tests confirmed it. A third and one backers said that the rules ran for too long, and a block with that number became final.
The gateway recorded `expired`, whether the final block was a sibling or the block itself.

**The cause.** A delivery that ends without a claim stood as `expired` as soon as the final tip had passed the block. That was written for proofs that are gone, but "too slow" ends a delivery in the same way.

**The fix.** The gateway then fetches the proof of the block's number, or of its parent's, and gives the end that it shows. `expired` stands only if a third and one deny that proof for good.

**The tests.** The two in `gateway/tests/gateway/endings.rs` failed before.

**The cost.** One more read. While the proof cannot be had, the block's status is 503.
