# Bug 2440: A force of one number let a sibling in at a later one

**Fixed.** Seed 197 found it in the core, and a review then played it on `lattice gateway`.

**How it showed.** A gateway on a new disk was restarted with `--force-block 5`. Its team posted blocks 5 to 7 again, and a new block 8 got 200 as the sibling of a stored one.

**The cause.** The force gave up the validators' lists at the first look, before any could come.

**The fix.** It gives each epoch's lists 10 s first. Lists that take longer are still given up, since a force must also end the wait for a silent epoch.

**The tests** are `a_force_frees_no_stored_block_above_its_number` and the case `a_force_frees_one_number`. **The cost** is up to 10 s for a forced start whose lists never come.
