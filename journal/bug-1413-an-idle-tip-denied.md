# Bug 1413: a new disk denies an idle chain's newest block for a second

**Open.** The test of the fixes to mail and changes found it.

If the block is from an epoch that has served its time, `predecessor.rs` gives 410 before the tip's proof has been fetched. It should give 503 until then. No fix has been tried, and no test of CI shows it.
