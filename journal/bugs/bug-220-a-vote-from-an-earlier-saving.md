# Bug 220: A vote from an earlier saving kept a holder from getting its chunk

**Fixed.** A backer keeps the votes that come before their bundle. If the block was handed in again a day later, it still had them, and sent those holders nothing, although their chunks had expired.
The certificate was right, since it takes only votes of its period. But a holder stayed without its chunk, or got it only with the repeats.

**How it showed.** A new timer in the store shifted the simulator's schedule, so that a vote overtook a bundle in `an_unnoticed_old_disk_restores_a_block_that_it_had_let_go_before_it_was_saved_again`. The first guess, that the store hung, was wrong: no chunk had been sent.

**The fix.** A distribution takes in only the early votes of its own period and the neighbouring ones.
