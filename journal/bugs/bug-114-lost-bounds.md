# Bug 114: a segment that was lost with its store's bounds went unnoticed

**Fixed.**

**How it showed.** A tester of the operator's tools stopped each validator in turn, and removed the oldest segment of `archive` together with the folder `archive-bounds`.
Each validator said that it lacked nothing, and restored nothing. In the end the proofs of five final blocks were gone everywhere.

**The cause.** Only the bounds say which segments a store must have. Without them a lost first segment looked pruned, and a lost last one looked never written.
The archive then believed the marks in its newest segment, which vouched for the lost proofs.
The bounds also hold the latest deadline of any extension. So a chunk or a verdict whose extension was lost with them could be pruned early.

**The fix.** A store writes its bounds before any segment says that a record is synced. So a store that has such a record and no bounds has lost them, and that counts as damage.
It skips one segment number, so every later opening finds the damage too, until the older segments are pruned. The archive then checks all its proofs, and repair fetches those that are gone.

The store cannot know how late a lost extension was. It notes that in its new bounds, and the validator tells it at its start: one life from now. All chunks or verdicts that it has are kept until then.

**What we did not take.** Checking the archive at every start would read every proof, and would do nothing for extensions.

**The tests.** `a_segment_that_is_lost_with_the_bounds_counts_at_every_opening` in `store/losses` and both tests of `sim/durability/lost_bounds` failed before.
`an_extension_that_is_lost_with_the_bounds_is_made_up_for_once` also cuts the first start short.

**The cost.** The loss of the bounds alone now counts as damage. If they are those of the chunks, that disk frees no chunk for a day, so it may need up to twice the room.
The name in `NAME-bounds` has one more byte while that deadline is unknown.
