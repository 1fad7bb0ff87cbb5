# Bug 1946: The alerts on damage and repair left some data out

**Fixed.** The test of the operator's tools at 57e10ceb suspected it.

`LatticeDamagedRecords` lacked the stores `records` and `log-skipped`. `LatticeRepairStuck` saw no missing mailbox or inherited proof, since no metric had them. `lattice_files_missing` now does.

**The test** is `every_metric_that_is_named_anywhere_exists`, which now also wants an alert for every counter of damage. The fix costs nothing.
