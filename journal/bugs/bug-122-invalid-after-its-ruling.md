# Bug 122: an invalid block whose ruling had expired got "try again" while its chunks were kept

**Fixed,** where the state still names the block.

**How it showed.** It was reported as a lead: on a quiet network the status of an invalid block is 503. That happens when its chunks outlast its ruling. Chunks go only as periods pass, so it takes a long stall,
or a retention that is about as short as a period. With the default retention on a network that runs, the chunks go a day before the ruling.

**The cause.** A validator that has only the header [must not call the block `received`](bug-53-skipped-ruling.md#the-second-fix). Holders do not deny it either, so nothing was left but "try again".

**The fix.** The state names a chain's invalid blocks until their number is final, so on a quiet chain for good. If it names this one, and the validator has every ruling that is still kept and none is this block's, the answer is 410 `expired`.
The chunks may still be owed, so the library now goes on to fetch the bundle after that answer.

**The tests.** `a_chunk_that_outlives_its_ruling_in_a_stall_gives_no_stage`, in `sim/durability`, demanded "try again" and now demands `expired`. `a_bundle_that_outlasts_its_blocks_ruling_is_fetched` is in `client/tests/thirds`.

**The cost.** Before the library says that a bundle has expired, it asks up to 24 validators for the header.

**What is left.** Once its number is final, or if it was orphaned, the state did not name the block. Since the fix of [bug 123](bug-123-a-losers-stage.md) it does.

**Who found it.** A tester of the clients listed it as a lead, and a developer reproduced it.
