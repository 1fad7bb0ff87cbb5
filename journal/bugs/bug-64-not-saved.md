# Bug 64: `submit --backers` said "was not saved" of a final block

**Fixed.**

**How it showed.** A tester of the clients found it on real processes. The backers' answers came 12 s late.

**The cause.** Every error got that heading, although no backer can show it.

**The fix.** It says that the block is not confirmed, but may be saved.

**The test.** `backers_cannot_show_that_a_block_is_not_saved` in `cli/tests/clients/exits.rs` asks for those words. The tester's case holds.

**The cost.** None.
