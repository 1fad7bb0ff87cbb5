# Bug 1545: an archive never fetched a block again that had a bad sector

**Fixed.** The test of the operator's tools at a2351c27 found it.

**How it showed.** Reads of one file gave EIO. The check logged that, and a day later the bundle was gone, with no metric showing it.

**The cause.** Only wrong bytes had a block fetched again. And the filler would have stopped at the same error, since it looks in the archive first.

**The fix.** The check fetches a block that it cannot read, and replaces its files. If that fails, it counts in `gateway_archive_lost_blocks` until a later check reads or fetches it. The file stays, since the error may pass.
To mark such a block as lacking was simpler, but an outage of the whole disk would then have had the filler ask for every block each second.

**The test** is `an_unreadable_file_is_fetched_again_or_else_counts_as_lost_and_is_kept`. **The cost** is one question to the validators for each unreadable block in each pass.
