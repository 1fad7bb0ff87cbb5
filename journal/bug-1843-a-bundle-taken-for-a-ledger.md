# Bug 1843: `fetch --out` took its own bundle for a ledger

**Fixed.** The test of the operator's tools at 57e10ceb found it. A chain's bundles ended in their SHA-256, and the second fetch to one name was refused.

**The cause.** The fix of bug 1221 called every file with that ending a ledger.

**The fix.** As for keys, the file must also be private. Ledgers are always written so.

**The test** is `a_file_that_ends_in_its_checksum_is_a_ledger_only_if_it_is_private`.

**The cost.** A copy of a ledger that others may read is no longer protected. Under a umask of 077 such a bundle is still refused.
