# Bug 1163: an archive denied a bundle that it held under another id

**Fixed.** The test of the clients at d3265877 found it.

**How it showed.** A gateway's block became final as a twin while it was away for a day. It then gave 410 for the final id, and counted the block as lost.

**The cause.** The archive looked for a final bundle only under the winner's id.

**The fix.** It also tries the gateway's own blocks of that number, and checks them against the winner's header. If the winner's proof has expired too, nothing says what its header was, and the bundle stays under its own id.

**The test.** `an_archive_has_its_own_bundles_under_their_twins_ids` failed before.

**The cost.** Such a bundle is in the archive twice.
