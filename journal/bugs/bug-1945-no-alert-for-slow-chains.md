# Bug 1945: No alert saw the waits of chains with slow checks

**Fixed.** It was found by reading.

`lattice_waiting_seconds` leaves out chains with slow checks or a dispute, so that one owner cannot page every operator. If all chains were such, a validator raised nothing however long they waited.

To count them there would bring that back. So `lattice_longest_pending_seconds` has the longest wait of any included block, and `LatticeBlockPending` warns after a minute, without a page. It costs one pass over the pending blocks at each scrape.

**The test** is `chains_whose_own_checks_are_slow_count_only_until_their_checkers_are_drawn`.
