# Bug 87: a stranger who writes a choice slowly splits the ceremony

**Open.** No wrong genesis results, and nothing is lost. The founders must begin again, in a folder that the stranger cannot write to.

**How it shows.** A tester found it on real processes, while trying to break [bug 61](bug-61-ceremony-strangers.md). The stranger makes two sound choices from the public logs, and writes the last byte of the first 50 ms late.
Two founders of four endorsed each, in four runs of eight.

**The cause.** A founder endorses the first sound choice that it reads, and only ever one. That relies on the folder showing everybody the same files, but a file's owner decides when it is whole.

**What was considered.** No fix was built. Reading a choice again helps only those who have not endorsed yet. Waiting for an unfinished choice lets the stranger stall for ever.
Signed choices shut out strangers, but not a founder who cheats. The cure is rounds of voting among the founders, which [the design](ceremony.md) left out.

**The test.** `a_choice_that_is_written_slowly_is_the_same_for_all` in `cli/tests/ceremony.rs` is expected to fail.
