# Bug 90: one silent liar can keep repair in doubt for a day

**Open.** Nothing is lost, and the count is true. But the operator may not replace the next disk meanwhile.

**How it shows.** A tester found it with `testing/promises/check.py storm --seed 1` on f3f20d8, once. One of seven validators withheld its chunks. A wiped validator stayed at `chunks_missing` 1 or 2 for the last six minutes of the run.
After a plain restart of everybody, so did validators that had lost nothing.

**The likely cause** is a block that was spread only in part, and that can be neither rebuilt nor denied while the liar is silent. The tester did not identify the block. Such a block looks like a saved one whose other holders are slow.
That doubt was known after a lost disk. Since the fix of bug 67 any start may be on an old disk, so it can follow a restart too. That fix stays, since without it saved blocks were lost.

**What is left to try.** A certificate that is known only to its producer is what makes the doubt necessary. If "saved" needed a trace on the relay chain, a block without one could be given up. No fix was tried.

**The test.** `a_silent_liar_and_a_half_spread_block_do_not_keep_repair_from_ending` in `sim/repair` shows the case of the lost disk, and is expected to fail.
