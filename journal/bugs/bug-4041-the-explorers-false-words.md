# Bug 4041: the explorer blamed an ancestor for a lapse, and counted old blocks in a stall

**Fixed.** An outside tester found both in a browser. Of a lapsed block whose parent was final, the page said "an ancestor will never be final". And 68 s into a stall, "Final in the last minute" still counted three blocks.

**The cause.** The page had one sentence for all orphaned blocks. It counted the minute back from the relay chain's time, which stands still in a stall.

**The fix.** It shows the status's `reason`, and adds the validator's lag to the relay chain's time. Neither costs anything.

**The tests** are in `testing/promises/tests/test_explorer.py`.
