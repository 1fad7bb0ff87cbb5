# Bug 2181: A post can take the place of a damaged queued block

**Fixed.** The review of the promises at a33eabe7 found that P234 had been reworded to fit the system.

**How it shows.** The file of the queue's last block is damaged, and no validator has stored that block. After a restart, another body on the same parent gets 200. The first block, which had got 200 too, can then not be posted again.
In version 2 the gateway did not start, so only its operator could give that block up.

**The cause** is a choice in the fix of [bug 1620](bug-1620-a-damaged-queued-block.md): a team without the bundle should not have to delete a file. But the gateway cannot tell that team from a second producer that never knew the block.

**The promise** no longer says that the gateway does not start. That was only how it kept the place, and it held up the sound blocks.

**The fix.** The last block keeps its place like any other. Only that block, or its twin in a later epoch, is taken there. `--force-block` gives it up.
A block that is given up, by that or by its parent's death, has its file set aside. Else the next start would wait for a block that can never be posted again.

**The cost.** A team that has lost the bundle must restart its gateway once. After a change of validators, each other post in that place is encoded once more for each earlier epoch. About 15 lines.

**The tests.** `a_damaged_last_block_keeps_its_place_from_a_post_that_names_its_parent` was expected to fail. `only_a_force_of_its_own_number_gives_a_damaged_block_up_and_that_outlasts_a_restart` is new.
