# Bug 1884: A backup does not mend an inner archive's owner

**Fixed.** The test of the fixes after ec8f8d49 found it.

The import opened the gateway's own archive first, which refused the damaged `owner`. The gateway did not start, but the backup stayed.

**The fix.** The backup's owner now replaces it before that, and the damaged one is set aside. An owner has no checksum, so the archive might really be another's, whose proofs the import would overwrite.
So the backup's owner must be right, the archive must have a proof that verifies for this chain or none at all, and its owner must name no other release.

**The tests** are the cases `inner_archives_owner` and `whose_inner_archive`, which failed before. It costs nothing.
