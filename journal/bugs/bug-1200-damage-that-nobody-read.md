# Bug 1200: An archive found damage only when a file was read

**Fixed.**

**How it showed.** The manual admitted it, and the review of the documents at 17f47d9e listed it. By the time of a read, validators might no longer have the bundle.

**The cause.** The list of what an archive has went by names alone.

**The fix.** `gateway/src/archive/check.rs` reads every block at each start, and an hour after each pass, newest first. What fails is fetched again.

**The test.** `damage_that_nobody_reads_is_mended_while_validators_have_the_bundle`, in `gateway/tests/gateway/archives.rs`.

**What it cost.** A pass reads the whole archive, and works for a tenth of its time.

**A huge archive.** Where a pass takes a day, a new block could expire before its first check. Only the last check before that expiry can prevent a loss. So `archive/check.rs` also reads each block when it is 12 and 22 hours old, by the time in its proof.
A separate hourly pass over the newest day was not built: it would read each block 24 times, and at a tenth of a core a busy chain's day alone outlasts the day.
It costs two more reads and checks of each block, whatever the archive's size, and about 70 lines. A start repeats at most two hours of each. The case `damage_between_passes` failed before.

**Its limits.** In a huge archive, damage in a block's last two hours is found only after validators have dropped the bundle, like any later damage. That takes a second archive. Read errors were [bug 1545](bug-1545-a-bad-sector-in-an-archive.md).
