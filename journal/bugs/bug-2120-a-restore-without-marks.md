# Bug 2120: A restored archive called its proofless blocks expired

**Fixed.** It was a lead from reading, and the case `implied_in_a_backup` then showed it on real processes.

**The cause.** A restore of an archive that lies in the data directory took its blocks and proofs, but no `.implied` marks. Until the filler had asked the validators and made them again, those blocks got 410.

**The fix.** Before the gateway listens, it follows each run of the backup's marks down from the proof above it, and marks the blocks that it finds.
An archive's own `import` takes no marks, since its source need not be trusted, and a false mark would keep a proof from being fetched.

**The test** is that case, which failed before. **The cost** is one list of the archive at such a start.
