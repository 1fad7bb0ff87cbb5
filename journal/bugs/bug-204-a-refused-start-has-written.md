# Bug 204: A start that refuses a relay store's version has already written to other stores

**Fixed.** A tester of the operator's tools found it on real processes, and saw no harm from it.

**How it shows.** `formats.md` says that a release which refuses a version leaves the data as it is. The refused store is left as it is, and both versions are named.
But if it is `log-blocks`, `log-snapshots`, `log-record` or `log-skipped`, the stores that are opened before it may have been written to. That is what any start writes, in the versions that those stores already had.

**The cause.** `start_with_room` in `validator/src/start.rs` and `start` in `consensus/src/lib.rs` open the stores one after another, and each begins its work at once.

**The fix.** Before it leaves any mark, the process reads the header of every segment of every store (`DataDir::check_versions`). Only a sound header of another version refuses the start. All else is left to the store, so no start that worked is refused.
The runtime could not do this, since its opening creates and mends files.

**Its limit.** If no header of the foreign store can be read at that moment, the store refuses its version later, as before. To refuse or hold up such a start would let one bad sector stop a validator for good. The foreign store is untouched either way, and the others keep their versions.

**The test.** `a_start_that_refuses_any_stores_version_leaves_all_data_as_it_is` raises the version of each segment of a real data directory in turn, and compares every file.
