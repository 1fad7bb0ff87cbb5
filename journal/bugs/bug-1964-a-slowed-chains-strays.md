# Bug 1964: A gateway took up only part of a slowed chain's strays

**Fixed.** It was found by reading, and was not shown on real processes.

**The cause.** Blocks that nobody carried were taken up only while the queue had room at the chain's present interval. More may have been signed at an earlier one. The rest waited until somebody asked for them again, and a post could take their place meanwhile.

**The fix.** The limit applies only to signing, as it already did at a start. What validators hold bounds the strays, so it costs nothing.

**The test** is `more_strays_are_taken_up_than_a_slowed_chain_could_queue`, which took 64 of 100 before.
