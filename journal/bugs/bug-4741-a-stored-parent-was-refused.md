# Bug 4741: after a revival, a post on a stored parent got 404

**Fixed.** A tester of the revivals' fixes found it. Until a gateway on an empty disk had taken a stored block up, a post of its child got `not-final`, which no team repeats. `lattice status` failed so too. Nothing was lost.

**The cause.** For a block of an earlier epoch, `/stage` gave only a ruling. That of a revived epoch has nobody else to ask.

**The fix.** If the block is above its chain's tip at the revival, the successor proves its place as for any block of its own. That costs one more read of the estate.

**The test** is the case `a_stored_block_has_a_stage_after_a_revival`, in the long tier.
