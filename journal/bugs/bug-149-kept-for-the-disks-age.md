# Bug 149: After failed reads at a start, chunks stayed for the disk's whole former age

**Fixed.**

**How it showed.** A tester made all reads fail during one start of a validator. Its older chunks and proofs then stayed for seven retention times.

**The cause.** The start could not read the running time, and began at zero. The records came back once the disk worked, with deadlines by the old clock.

**The fix** is that of [bug 146](bug-146-deadlines-of-another-clock.md). Those records are from runs that the new clock does not know, so they get one life from that start.

**The test.** `a_start_that_cannot_read_its_running_time_keeps_a_chunk_for_one_more_life_only` in `sim/durability` fails without the fix.

**What is left.** That one life, as for a new disk in [bug 85](bug-85-kept-too-long.md). The next start adopts once more what this one could not read.
