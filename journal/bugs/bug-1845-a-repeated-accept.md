# Bug 1845: A repeated `change accept` ignored other options

**Fixed.** The test of the operator's tools at 57e10ceb found it. With another `--api` and `--data`, the command said "is ready", and kept the first run's.

**The cause.** Bug 861 was fixed only for `change join`.

**The fix.** It refuses options that differ from the configuration, and says how to change that.

**The test** is a step of `accept`, in `cli/tests/carry_over`.

`change join` ignored another `--data` in the same way, and now shares the check.
