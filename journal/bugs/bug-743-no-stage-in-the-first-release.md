# Bug 743: after a carry-over, no old block had a status

**Fixed.** It was never released. Once stages were proven, the library asked only `/v1/blocks/{id}/stage`, which the first release's validators do not have.
So for 49 hours the status of every old block but the tips, and of every unknown id, would have been 503. A reviewer found it by reading, and the carry-over's test then failed.

That network is sealed, so a block has either ended there or was never included. The library now asks it for the ruling, and else for the header.
`a_network_of_the_first_release_is_carried_over_whole` is the test. It is in the long tier, so no landing check showed this.
