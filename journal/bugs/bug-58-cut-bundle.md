# Bug 58: `lattice fetch` exited with 0 and left a cut bundle

**Fixed.**

**How it showed.** A tester of the clients found it on real processes. Standard output was a file on a full disk.

**The cause.** The last bytes stayed in a buffer, whose error at the exit is dropped. All other output ends with a newline, which empties that buffer.

**The fix.** The buffer is flushed.

**The test.** `a_bundle_that_was_not_written_was_not_fetched` in `cli/tests/clients/exits.rs` failed before. The tester's case holds.

**The cost.** None.
