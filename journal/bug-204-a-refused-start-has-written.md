# Bug 204: A start that refuses a relay store's version has already written to other stores

**Open.** A tester of the operator's tools found it on real processes, and saw no harm from it.

**How it shows.** `formats.md` says that a release which refuses a version leaves the data as it is. The refused store is left as it is, and both versions are named.
But if it is `log-blocks`, `log-snapshots`, `log-record` or `log-skipped`, the stores that are opened before it may have been written to. That is what any start writes, in the versions that those stores already had.

**The cause.** `start_with_room` in `validator/src/start.rs` and `start` in `consensus/src/lib.rs` open the stores one after another, and each begins its work at once.

**The test.** `a_start_that_refuses_a_relay_stores_version_leaves_all_data_as_it_is` in `cli/tests/watching.rs` is expected to fail.

**A fix to try.** Read every store's version before any is started. That pass must treat damaged headers, unreadable files and outages exactly as each store does, or it refuses a start that works today. It has not been tried.
