# Bug 1668: New disks in turn could leave a trial without chunks

**Fixed.** The test of the core protocol at a2351c27 left it as a lead. It was not shown on real processes.

**The cause.** Nobody can restore a chunk of a badly encoded block, so repair gave it up and said 0. If that block was waiting for its trial, each further new disk took one more of the chunks that a verdict needs.

**The fix.** Such a block counts in `chunks_missing`, and keeps a new disk from being ready, until it has a verdict. It is not fetched again.

**The test** is `a_badly_encoded_block_counts_as_missing_until_it_has_a_verdict`.

**The cost.** The next disk waits for that trial. Its backers are then disabled.
