# Bug 1411: a backup of a running gateway hid a block's letters

**Fixed in part.** The test of the fixes to mail and changes found it.

**How it showed.** A block became final between the copying of `mail/out` and of `mail/whole`. The restored gateway never fetched its letters.

**The fix.** An import leaves `whole` out, so a new disk looks at every block that validators still have. A row of `a_backup_adds_what_is_lacking_and_replaces_nothing_sound` tests it.

**What is left.** A start still trusts its own `whole`, so it misses a file of `mail/out` that vanished while it was down. It should compare the kept ranges with the mailbox's counts.
