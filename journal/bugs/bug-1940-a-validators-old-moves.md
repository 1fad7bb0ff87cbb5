# Bug 1940: A validator's file of moves overrode a current genesis

**Fixed.** The finder of [bug 1740](bug-1740-remembered-moves.md) suspected it.

All validators had moved again since `locations.json` was written. `lattice move` then waited for good, although its genesis had every present address. `change join`, `change withdraw` and `doctor` read the same file.

**The fix** is [the search](bug-1741-old-moves-replayed.md), which also serves the files for the epochs before and after. **The test** is the case `command_after_more_moves`, which failed before.
