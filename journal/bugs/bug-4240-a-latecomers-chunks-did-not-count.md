# Bug 4240: a latecomer to a revival lost its chunks for the network if its service started first

**Fixed.** Final bundles got 410, although two whole disks had their chunks.

An outside tester of the operator's tools found it, in every run. Three of four operators revived the network with `--absent 1`. The fourth machine came back, and its service founded the revived epoch on an empty folder. `migrate join` then said that an earlier run had finished, and copied nothing.

**The cause.** `join` took any validator of the revived epoch for its own work.

**The fix.** If that validator was founded without the old disk's chunks, `join` looks for the stopped epoch's data beside it, and adds them. The service founds such a seat [fenced](bug-4242-a-revived-epoch-was-founded-twice.md).

**The cost.** The service does not add the chunks by itself, so a latecomer must still run `migrate join`, as the manual says.

**The test** is the end of the case `join_after_a_full_disk`.
