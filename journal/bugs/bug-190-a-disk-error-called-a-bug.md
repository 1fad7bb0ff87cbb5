# Bug 190: A disk error at the very start was reported as a bug in the program

**Fixed.** It was found by a tester, by reading.

**How it showed.** If the file `.hold` in the data directory could not be opened or locked, the validator exited with 70 and "this is a bug". P62 and P68 promise a clear message.

**The cause.** The runtime locks that file and syncs the file system before any of our code runs on it, and panics if either fails.

**The fix,** in `node/src/process.rs`. Those two panics become the error "cannot use the data directory", with the system's reason and exit code 1. Trying both steps beforehand would have missed a disk that fails in between, and synced twice.

**The test.** `a_disk_error_at_the_runtimes_lock_is_not_called_a_bug` in `cli/tests/validator.rs` puts a folder in the file's place, and fails without the fix. No test makes the sync fail.

**What it cost.** The panics are known by their words, which a new release of the runtime may change. The test would show that for the lock. `lattice init` still prints the panic above the error.
