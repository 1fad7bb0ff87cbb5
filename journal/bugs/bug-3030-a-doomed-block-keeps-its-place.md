# Bug 3030: after a change and a revival, a block that validators refuse keeps its place

**Fixed.** The act `rotated` showed it with seed 1, and the case `behind_a_twin_after_a_revival` repeats it. Nothing is lost, and no answer is wrong.

Over a third lost their disks soon after a change of validators, and the new epoch was revived. The closed epoch before it then has no quorum, as in [bug 2849](bug-2849-a-closed-epoch-after-a-revival.md), and can deny no block.

A gateway then had a block that every validator refused, for the reason of [bug 3031](bug-3031-a-queue-behind-a-twin.md). It never dropped it. The block's status got 503, and a replacement got 503 `contested` for the 90 s that we waited. So that gateway's chain stood still. In the act, the team turned to its other gateway after 26 s.

**The cause.** Before it drops a block, `refusal` in `gateway/src/edge/asks.rs` wants to hear that the block was not included. It means to ask only the newest epoch, but a revived epoch's validators pass the question on to the closed one themselves.
After only a change, or only a revival, the block is dropped at once. So is one whose time has grown too old, even after both.

**The fix.** If no denial can be had, the chain's proven tips decide: a block above the included tip is not included.
