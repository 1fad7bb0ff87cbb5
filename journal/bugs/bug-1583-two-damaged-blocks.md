# Bug 1583: With two damaged blocks in a row, a gateway signed a sibling of the first

**Fixed.** The test of the gateway's fixes at 16a10202 found it. A post was compared only with the gap's last id.

It is now compared with the name of the damaged file too, which costs nothing. The test is `two_damaged_blocks_keep_their_places_and_no_rate_keeps_them_out`.

If the files were gone, the first id was still unknown. So the queue's ids are also written to the file `line`, without a sync (`two_files_that_are_gone_keep_their_places`).
After a change of validators, the post is encoded for the earlier epochs too, and must have had the lost id there. The case `long_gap_across_a_change` failed before.

**The cost** is one small write for a post that finds two blocks queued. A disk that loses `line` too has no trace of the first id, [like a lost one](bug-1400-a-sibling-under-a-new-key.md#what-has-no-fix).
