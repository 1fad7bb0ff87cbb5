# Bug 4461: a follower left out the rules of blocks without proofs

**Fixed.** A tester of the archives found it on real processes. A follower copied a block that only its child proves, and said that it had all. It had not asked for that block's rules, and lost them if its source was retired before a check had read the block.

**The cause.** Only the storing of a proof noted the rules of its header.

**The fix.** A block that is proven by its child has its rules noted too. It costs one look into a map for each such block.

**The test** is `the_rules_of_a_block_that_only_its_child_proves_are_sought`.
