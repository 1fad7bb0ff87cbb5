# Bug 1573: after a change of validators, an upgrade dropped the end of a long queue

**Fixed.** The test of the rules of version 3 found it on a chain that was slowed with 118 blocks queued. All beyond the 64th were dropped.

**The cause.** The shortest interval that a chain has had bounds its queue, and was not handed over.

**The fix.** An epoch of version 3 hands it over. One of version 2 cannot.

**The test** is `a_slowed_chains_long_queue_is_spared_in_the_next_epoch_too`. **The cost:** a change no longer shortens a slowed chain's window.

**The rest.** Version 2 hands over the same bytes for a slowed chain as for one that never was fast. So version 4 takes every chain that arrives with any order in its past to have a queue of 304 blocks.
A hostile producer can so keep the terms from before a cut for 304 blocks where 64 are usual, once. We first thought that too dear, but a loss is dearer. The test is `the_long_queue_of_a_chain_that_version_2_has_slowed_outlasts_a_cut`.
