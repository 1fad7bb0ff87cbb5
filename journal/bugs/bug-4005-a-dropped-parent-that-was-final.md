# Bug 4005: a migrated gateway dropped queued blocks whose parent was final

**Fixed.** Blocks that had got 200 were lost.

An outside tester of the operator's tools found it, in three runs of three. A gateway of version 3 had dropped a block at a change of keys, and its standby made that block final. The gateway then took two children. After `migrate gateway`, both were `dropped`.

**The cause.** The new gateway ended an inherited block if the old one had a record of its parent's end. But a drop says only that this gateway no longer offers the block.

**The fix.** Once the parent's number is final, the chain decides, and the record of a drop does not. The child is posted, and is refused only if another block has that place. It costs nothing.

**The test** is `an_inherited_queue_goes_on_behind_a_final_parent_that_was_once_dropped`.
