# Bug 1870: `--out` destroyed a ledger that its group may read

**Fixed,** and never released. The test of the fix of [bug 1843](bug-1843-a-bundle-taken-for-a-ledger.md) found it, with a ledger of mode 0640.

**The cause.** That fix protected only private files, but a ledger is used whatever its mode.

**The fix** was to undo it, so bug 1843 is open again. **The test** is `a_ledger_is_kept_whoever_may_read_it`.
