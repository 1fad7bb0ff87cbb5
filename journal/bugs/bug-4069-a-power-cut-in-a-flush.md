# Bug 4069: after a power cut in a flush, the Ethereum node cannot start

**Fixed.** A tester of the Ethereum node under faults found it. During a flush the state has two write-ahead logs. If the older lost its end and the newer did not, the state opened with a gap.

**The cause.** Neither is synced, and RocksDB does not notice a log that ends early at a record's end.

**The fix.** A start keeps only the oldest. The state is then merely older, and the node runs the later blocks again from their log.
RocksDB's `track_and_verify_wals` would do the same, but its Rust library cannot set that. Syncing each write would cost megabytes of waiting for each block.

**The cost.** After a crash in a flush, a start runs the blocks of that newer log again.

**The test** is `disks::a_power_cut_in_a_flush_leaves_no_gap_in_the_state`.
