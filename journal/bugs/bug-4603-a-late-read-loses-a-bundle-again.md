# Bug 4603: a gateway waited for good for a bundle that had been posted again

**Fixed.** A loop of the landing check's cases found it, in 2 of 13 runs of `long_gap_across_a_change`.

**How it showed.** A gateway had lost three bundles, and its team posted them again. Each was taken and written. The gateway still said that its disk lacked the first, and stayed unready until the case gave up after 90 s.

**The cause.** The core keeps trying to read a bundle that it lacks. If such a read began before the repeat, and its failure arrived after it, the core marked the bundle as lacking again. The repeat had given it the bundle as the answer to that very question, so it never read the disk again, and nothing cleared the mark. We inferred that order from the code and the files' times. Forced in the core, it gives the same words.

**The fix.** A failed read does not count once a repeat has answered its question.

**The cost** is none.

**The test** is `late_reads.rs` among the producer's, which failed before. With the fix, in a debug build, the case passed 120 of 120 runs.
