# Bug 355: After a jump of the clocks, a carried-over network stops serving old blocks

**Fixed.** It was found by reading. Nothing was deleted.

A successor asks the old validators about blocks that it does not know, until a proof's life has passed. `node/src/api/predecessor.rs` counted that in relay time, which follows most clocks forward and never returns. So after a jump of three days, old bundles and proofs got `no-record`, although the old validators still had them.

It now counts the relay chain's attested clock. A disk's running time was the first thought, but a new disk would then have waited for retired validators for two more days.

**The test.** `the_old_epoch_is_asked_for_a_proofs_life_whatever_the_clocks_say`.
