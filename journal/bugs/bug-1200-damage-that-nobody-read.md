# Bug 1200: An archive found damage only when a file was read

**Fixed.**

**How it showed.** The manual admitted it, and the review of the documents at 17f47d9e listed it. By the time of a read, validators might no longer have the bundle.

**The cause.** The list of what an archive has went by names alone.

**The fix.** `gateway/src/archive/mend.rs` reads every block at each start, and an hour after each pass, newest first. What fails is fetched again.

**The test.** `damage_that_nobody_reads_is_mended_while_validators_have_the_bundle`, in `gateway/tests/gateway/archives.rs`.

**What it cost.** A pass reads the whole archive, and works for a tenth of its time.

**Its limits.** In an archive so large that a pass takes a day, a new block can expire before its first check. Read errors were [bug 1545](bug-1545-a-bad-sector-in-an-archive.md).
