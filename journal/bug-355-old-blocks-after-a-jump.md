# Bug 355: After a jump of the clocks, a carried-over network stops serving old blocks

**Open.** It was found by reading, and has no test yet. Nothing is deleted.

A successor asks the old validators about blocks that it does not know, until a proof's life has passed. `node/src/api/predecessor.rs` counts that in relay time, which follows most clocks forward and never returns. So after a jump of three days, old bundles and proofs get `no-record`, although the old validators still have them.

The fix is to count running time, as retention does.
