# Bug 81: A validator that restarted often never checked its oldest records

**Fixed.**

**How it showed.** A tester suspected it by reading, and a test of the store confirmed it. Each pruning has a 24th of the records read, newest first, and each start began again with the newest. With a restart before
every 24th pruning, damage to the oldest records was found only when somebody needed them.

**The fix.** An opening begins at a page that the clock picks, and goes round from there. It needs no write. So a store that is restarted that often checks a random share each time, and no record is always left out.

**The test.** `a_store_that_is_restarted_after_every_pruning_still_checks_its_oldest_records`, in `store/losses`, fails without the fix. It needs many segments: a first version, with one segment and every read failing, passed without the fix.

**What it cost.** The first pass after a start can take one pruning more, and the newest records are not always its first.
