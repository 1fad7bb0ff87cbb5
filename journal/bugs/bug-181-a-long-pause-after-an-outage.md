# Bug 181: Bundles got "try again" for up to a minute after all disks read again

**Fixed.**

**How it showed.** The check of the promises found it, in the new act `unreadable`. All reads failed at four validators of four for 100 s. Bundles stayed at 503 for 23 s after the disks worked again. No answer was wrong.

**The cause.** A store tries an unreadable record again after a pause that doubles up to a minute, since a bad sector can take the disk seconds. Nothing shortened that pause.

**The fix,** in `store/src/reread.rs`. When a client's search asks a holder for a block that may be among those records, the next try comes within 4 s.

**The test.** `a_record_that_is_asked_for_comes_back_soon_after_a_long_outage` in `store/outages` fails without the fix. With it the act holds.

**What it cost.** Clients can make a validator try its bad sectors every 4 s, and not every minute. Each try ends after a few failures, as before.
