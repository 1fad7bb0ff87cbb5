# Bug 1583: With two damaged blocks in a row, a gateway signed a sibling of the first

**Fixed in part.** The test of the gateway's fixes at 16a10202 found it. A post was compared only with the gap's last id.

It is now compared with the name of the damaged file too, which costs nothing. The test is `two_damaged_blocks_keep_their_places_and_no_rate_keeps_them_out`.

If the files are gone, or the queue has crossed a change of validators since, the first id is still unknown. The blocks above such a sibling must be deleted by hand.
