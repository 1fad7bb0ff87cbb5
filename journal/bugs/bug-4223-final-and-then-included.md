# Bug 4223: a gateway says `final`, and then `included`, of one block

**Fixed.** An outside tester of the clients saw it in about one of 700 repeats of a post, with no fault.

**The cause.** An answer took its status from the core, and asked for a quick proof a moment later. If the ruling came in between, the quick proof was forgotten, and the old status went out.

**The fix.** That question now counts the ruling on the block or a descendant too, so its answer never goes back. It costs one more lookup.

**The test** is `a_block_stays_proven_when_a_ruling_takes_the_place_of_its_quick_proof`.
