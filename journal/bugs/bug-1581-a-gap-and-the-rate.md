# Bug 1581: The limit on the queue refused the lost block that it waited for

**Fixed.** The test of the gateway's fixes at 16a10202 found it. The fix of bug 1401 brought it: the blocks above a gap counted against the post that fills it.

No limit applies while there is a gap. It costs nothing. The test is `two_damaged_blocks_keep_their_places_and_no_rate_keeps_them_out`.
