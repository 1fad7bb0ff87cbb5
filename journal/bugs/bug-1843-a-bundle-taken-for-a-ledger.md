# Bug 1843: `fetch --out` took its own bundle for a ledger

**Fixed.** Nothing was lost. The test of the operator's tools at 57e10ceb found it. A chain's bundles ended in their SHA-256, and the second fetch to one name was refused.

**The cause.** The fix of bug 1221 called every file with that ending a ledger.

**The first try** took only a private file for a ledger. That [destroyed ledgers](bug-1870-a-shared-ledger.md), which is worse, so it was undone.

**The fix.** The file must also have a ledger's layout, from its first byte to its last. Its own parser was not used, since every program would then depend on the example chain's rules. A mark at its start would not protect the ledgers that exist.

**The tests** are `a_bundle_that_ends_in_its_checksum_is_replaced`, which failed before, and `no_output_replaces_any_form_of_ledger`, which tries 24 forms that the real writer makes.

**The cost.** The layout is written down twice, and that test keeps the two alike. A fork of the example with another layout is no longer protected.
