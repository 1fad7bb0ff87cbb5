# Bug 1843: `fetch --out` took its own bundle for a ledger

**Open.** Nothing is lost. The test of the operator's tools at 57e10ceb found it. A chain's bundles ended in their SHA-256, and the second fetch to one name was refused.

**The cause.** The fix of bug 1221 calls every file with that ending a ledger.

**The first try** took only a private file for a ledger. That [destroyed ledgers](bug-1870-a-shared-ledger.md), which is worse, so it was undone.

**Left to try.** A ledger begins with no mark, so only its own parser knows it. That could move to where every command reaches it.

**The test** is `a_bundle_that_ends_in_its_checksum_is_replaced`, which is expected to fail.
