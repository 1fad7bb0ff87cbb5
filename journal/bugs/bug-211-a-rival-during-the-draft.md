---
summary: "`lattice submit` turned a valid block away if a rival became final while it drafted."
---

# Bug 211: `lattice submit` failed if a rival became final while it drafted

**Fixed.**

**How it showed.** In the outside check's `--answers` form, the command twice exited with "the rules of final blocks are not kept". Nothing had been handed in.

**The cause.** It reads the chain's tip, and then the rules of the next number. Another producer's block can become final in between.

**The fix.** It begins the draft again on that answer, up to ten times.

**The test.** `a_draft_is_begun_again_only_if_the_chain_has_moved_on` in `cli/src/commands/submit.rs` tests only the loop. The race itself has no test but that form of the check.

**What it cost.** One more copy of the bundle in memory.

**Who found it.** The check of the promises.
