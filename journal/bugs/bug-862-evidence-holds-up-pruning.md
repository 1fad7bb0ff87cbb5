# Bug 862: After a punishment, the archive frees its space late

**Fixed.** It lost nothing, and no expired record was served.

**How it shows.** In [the hour with pruning](../measurements/hand-over-scenarios.md#the-hour), the archive of proofs was level at 5.7 MB from minute 21. From minute 32 it grew again on every validator. Two liars had been disabled in minute 10.

**The cause.** A segment is sealed when a record's deadline is much later than that of its first. Evidence is kept for good, so it begins a new segment, and no deadline is later than its own.
That segment is then sealed only by its size. Its space comes back once two thirds of it are waste, when the rest is copied forward with the evidence, and the same can begin again.

**The bound,** by reading, is three times the live proofs, and one segment of 128 MiB for each such record that begins one. Beside a day's chunks that is little.

**The fix.** A record that expires is compared with the segment's first that expires. Sealing a segment of evidence at once would have cost two segments for each offence. The hour was not played again.

**The cost.** Evidence is copied forward when its segment's proofs have expired.

**The test** is `so_they_are_behind_one_that_is_kept_for_good`, which failed before.
