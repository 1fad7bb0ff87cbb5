# Bug 2122: An older proof passed for that of an idle chain's tip

**Fixed.** It was a lead from reading, and the case `stale_heirlooms` then showed it on real processes.

**The cause.** A validator asked only whether `inherited.json` had a sound proof of each idle chain. With a file of an earlier epoch, it never fetched the tip's proof, and told the old epoch that it had all. With a quorum of those, the proof was lost once that epoch had gone.
It takes operators who copy such a file into the new data directory.

**The fix.** A proof counts only with the tip's number: for fetching, for writing, and in `chunks_missing`.

**The test** is that case, which failed before. It costs nothing.
