# Bug 1573: after a change of validators, an upgrade dropped the end of a long queue

**Fixed in part.** The test of the rules of version 3 found it on a chain that was slowed with 118 blocks queued. All beyond the 64th were dropped.

**The cause.** The shortest interval that a chain has had bounds its queue, and was not handed over.

**The fix.** An epoch of version 3 hands it over. One of version 2 cannot, so the change that leaves version 2 still forgets it.

**The test** is `a_slowed_chains_long_queue_is_spared_in_the_next_epoch_too`. **The cost:** a change no longer shortens a slowed chain's window.

**Why the rest stays.** Version 2 hands over the same bytes for a slowed chain as for one that never was fast, as `version_2_hands_a_slowed_chain_over_like_one_that_never_was_fast` shows.
So the successor could spare the long queue only by sparing 304 blocks of every chain that has had an order, where 64 are promised. Each hostile producer would keep a replaced module for that long. No command can see a gateway's queue either.
