# Bug 2980: after a power cut, a gateway offered a block whose post it had called lost

**Fixed.** Seed 288 of `lattice-sim --gateways` found it.

A post was written to the queue. Before its reply, a proof showed that a rival of its parent was final, so it got 409 with `lost_to`. The power failed before that proof was synced.
After the restart the block was `received` again, until the gateway had fetched the proof anew. The 409 was true, and the block could never have become final.

**The fix.** A post that is in the queue hears of its loss only once the proof is on disk. If the disk fails, it gets 500, and its repeat gets the 409. The checker is unchanged.
`a_queued_post_is_called_lost_only_once_a_restart_would_know_that` fails without the fix.
